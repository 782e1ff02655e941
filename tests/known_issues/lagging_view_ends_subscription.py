"""C4: a connected subscriber gets 72000 once its view lags beyond --resume-history.

Control: the updates are cheap, so the view catches up.
"""

import time

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error, wait_until

flags = {"coordinator": ["--log-replicas=1", "--default-history=1s", "--resume-history=2s", "--node-timeout=120s"]}
cluster = start_small_cluster(flags=flags)
writer, subscriber = cluster.open_connection(), cluster.open_connection(socket_timeout=120)
writer.run_query("""
    CREATE TABLE jobs (id int PRIMARY KEY, size int); INSERT INTO jobs VALUES (1, 1);
    CREATE MATERIALIZED VIEW work WITH (PARTITIONS = 1) AS
        SELECT count(*) FROM jobs, generate_series(1, size) step WHERE md5(repeat(step::text, 1000)) <> ''""")
subscriber.run_query("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE work; FETCH 1 changes")
assert wait_until(lambda: writer.run_query("SELECT FROM tidemark.holds WHERE kind = 'subscription'"))
# Pacing would otherwise slow the updates until no backlog forms.
if not IS_CONTROL:
    cluster.pause_nodes("compute-00")
for index in range(150):
    writer.run_query(f"UPDATE jobs SET size = {(10 if IS_CONTROL else 6000) + index}")
    time.sleep(0.02)
writer.run_query("UPDATE jobs SET size = 7")
cluster.resume_nodes("compute-00")
while not is_error(result := subscriber.try_query("FETCH 1 changes")) and result[0][-1] != "7":
    pass
exit_with_verdict([f"the subscriber gets {result}"] if is_error(result) else [])
