"""C865: the only read on a worker of 512 MiB gets 53200 for an ordered result from 160 MB of retained, deleted rows.

With --control the queries have no ORDER BY.
"""

import time

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error, log_message

ROW_COUNT, BATCH_ROW_COUNT, ROW_BYTES = 1600, 100, 100_000
BATCH_COUNT = ROW_COUNT // BATCH_ROW_COUNT
MEMORY_LIMIT_BYTES = 512 << 20
COMPACTION_DELAY_SECONDS = 4

cluster = start_small_cluster(
    flags={
        "coordinator": ["--log-replicas=1", "--default-history=1s"],
        "ingest": [f"--memory-limit-bytes={MEMORY_LIMIT_BYTES}"],
    }
)
connection = cluster.open_connection()
connection.run_query(
    "CREATE TABLE documents (id int PRIMARY KEY, dock int, body text) PARTITION BY HASH (id) PARTITIONS 1 "
    "WITH (RETAIN HISTORY FOR '1h'); CREATE INDEX ON documents (dock)"
)
for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
    ids = f"generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1}) id"
    connection.run_query(f"INSERT INTO documents SELECT id, id, repeat('x', {ROW_BYTES}) FROM {ids}")
[[timestamp]] = connection.run_query("SHOW last_commit_timestamp")
for remainder in range(BATCH_COUNT):
    connection.run_query(f"DELETE FROM documents WHERE id % {BATCH_COUNT} = {remainder}")

violations, order = [], "" if IS_CONTROL else "ORDER BY dock"
for limit in (ROW_COUNT, 5, 5):
    time.sleep(COMPACTION_DELAY_SECONDS)
    sql = f"SELECT id FROM documents {order} {'' if limit == ROW_COUNT else f'LIMIT {limit}'} AS OF {timestamp}"
    result = connection.try_query(sql)
    if is_error(result):
        assert result.state == "53200", result
        violations.append(f"{sql} gave {result}")
    else:
        assert len(result) == limit, len(result)
with open(f"/proc/{cluster.processes['ingest-00'].pid}/status") as status_file:
    log_message(*next(line for line in status_file if line.startswith("VmHWM")).split())
exit_with_verdict(violations)
