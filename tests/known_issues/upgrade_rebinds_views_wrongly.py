"""The upgrade from format 1 lets a view read another table of the same name.

The stored backup is from a4d2dbe. It has a table, a plain view over it and then an added column. Its views use that column and also read
the older plain view, or name one of two tables of the same name both with and without its schema. `SHOW CREATE` has their queries.

Expected: after a restore each view keeps its rows, which are also PostgreSQL's. With --control, the checked views have the same queries,
except that their plain view was created after ADD COLUMN and that all names have a schema.
Only `rate_share` is still wrong. Any other mismatch ends the script with status 2.
"""

from pathlib import Path

from harness import log_message
from operations import IS_CONTROL, OperatedCluster, report_result

EXPECTED_ROWS = {
    "added_column": [(2, 5), (3, 6)],
    "star": [(2, 20, 5), (3, 30, 6)],
    "natural_join": [(2,)],
    "idle_docks": [(7,)],
    "rate_share": [(2, 3)],
}
cluster = OperatedCluster(frontend_count=1)
cluster.require_tool("restore", str(Path(__file__).with_suffix(".backup")))
connection, mismatch_count = cluster.connect_with_retry(socket_timeout=30), 0
for name, expected_rows in EXPECTED_ROWS.items():
    for kind in ("plain", "materialized"):
        view_name = f"{'control' if IS_CONTROL else 'trigger'}_{kind}_{name}"
        result = connection.try_query(f"TABLE {view_name}")
        actual = sorted(tuple(map(int, row)) for row in result) if isinstance(result, list) else result
        assert actual == expected_rows or name == "rate_share", f"{view_name} returned {actual}"
        if actual != expected_rows:
            mismatch_count += 1
            log_message(f"{view_name} returned {actual}, expected {expected_rows}")
report_result(mismatch_count, f"{mismatch_count} of {2 * len(EXPECTED_ROWS)} views changed")
