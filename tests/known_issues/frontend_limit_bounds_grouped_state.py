"""C1291: a grouped `mode` and `percentile_disc` with an answer of one row get 53200 through a small frontend.

With --control, the frontend has a limit of 1 GiB instead of 128 MiB.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

ROW_COUNT, BATCH_ROW_COUNT = 50_000, 2000
limit_flag = f"--memory-limit-bytes={(1024 if IS_CONTROL else 128) << 20}"
cluster = start_small_cluster(flags={"coordinator": ["--log-replicas=1"], "frontend": [limit_flag]})
connection = cluster.open_connection()
connection.run_query("CREATE TABLE documents (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 1")
for first_id in range(1, ROW_COUNT, BATCH_ROW_COUNT):
    ids = f"generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1})"
    connection.run_query(f"INSERT INTO documents SELECT id, repeat(md5(id::text), 32) FROM {ids} id")
violations = []
for aggregate in ("mode()", "percentile_disc(0.5)"):
    result = connection.try_query(
        f"SELECT length({aggregate} WITHIN GROUP (ORDER BY body)) FROM documents GROUP BY id < 0"
    )
    if result != [("1024",)]:
        violations.append(f"{aggregate} gives {result}")
exit_with_verdict(violations)
