"""D619: under a lowered memory limit, a replica does not start although its present rows fit.

45 % of 200 MB are deleted, which makes no checkpoint due. Control: only the remaining rows are ever inserted.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import wait_until

BATCH_COUNT, KEPT_BATCH_COUNT, BATCH_ROW_COUNT = 40, 22, 50
cluster = start_small_cluster()
session = cluster.open_connection()
session.run_query("CREATE TABLE documents (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 1")
for batch in range(KEPT_BATCH_COUNT if IS_CONTROL else BATCH_COUNT):
    ids = f"generate_series({batch * BATCH_ROW_COUNT + 1}, {(batch + 1) * BATCH_ROW_COUNT})"
    session.run_query(f"INSERT INTO documents SELECT {ids}, repeat('x', 100000)")
for batch in range(KEPT_BATCH_COUNT, BATCH_COUNT):
    first_id = batch * BATCH_ROW_COUNT + 1
    session.run_query(f"DELETE FROM documents WHERE id BETWEEN {first_id} AND {first_id + BATCH_ROW_COUNT - 1}")
cluster.kill_nodes("ingest-00")
cluster.start_node("ingest-00", f"--memory-limit-bytes={150 << 20}")


def get_outcome():
    if cluster.try_query("SELECT count(*) FROM documents") == [(str(KEPT_BATCH_COUNT * BATCH_ROW_COUNT),)]:
        return "serving"
    return "stopped" if "the replica needs up to" in cluster.run_tool("logs")[1] else None


outcome = wait_until(get_outcome, 120)
assert outcome, cluster.run_tool("logs")
exit_with_verdict(["the replica has stopped for lack of memory"] if outcome == "stopped" else [])
