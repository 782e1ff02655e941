"""A large new view with `PARTITIONS = 2` must start with two partitions, also behind views whose stages take long to plan.

One transaction creates `SLOW_VIEW_COUNT` views with 4,900 conditions each, which `--control` omits, and then one more.
"""

import sys

from answer_helpers import exit_with_verdict, start_small_cluster

SLOW_VIEW_COUNT = 30
DEFINITION = (
    "CREATE MATERIALIZED VIEW {} WITH (PARTITIONS = 2) AS SELECT dock, count(*) FROM scans WHERE {} GROUP BY dock"
)

connection = start_small_cluster().open_connection(socket_timeout=180)
connection.run_query("CREATE TABLE scans (id int PRIMARY KEY, dock int)")
conditions = " AND ".join(f"dock + {offset} <> id" for offset in range(4900))
connection.run_query("BEGIN")
for index in range(0 if "--control" in sys.argv else SLOW_VIEW_COUNT):
    connection.run_query(DEFINITION.format(f"slow_{index}", f"{conditions} AND id <> {index}"))
connection.run_query(DEFINITION.format("loads", f"{conditions} AND id <> 1000000 + dock"))
connection.run_query("COMMIT")
# Each partition has one replica.
partition_count = len(connection.run_query("SELECT * FROM tidemark.placements WHERE name = 'loads'"))
assert partition_count > 0, "the view has no placement"
exit_with_verdict([f"the view starts with {partition_count} partition"] if partition_count == 1 else [])
