"""C1327: a scan with 12 repetitions of up to 40 word characters compiles them again for each row.

With --control, each pattern has its own statement.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error

cluster = start_small_cluster()
cluster.open_connection().run_query(
    "CREATE TABLE users AS SELECT md5(id::text) AS name FROM generate_series(1, 50000) id"
)
counts = [rf"count(*) FILTER (WHERE name ~ '^\w{{{min_count},40}}$')" for min_count in range(1, 13)]
select_lists = counts if IS_CONTROL else [", ".join(counts)]
results = [cluster.try_query(f"SELECT {select_list} FROM users", timeout=10) for select_list in select_lists]
exit_with_verdict([f"the scan of 50,000 rows gives {result}" for result in results if is_error(result)])
