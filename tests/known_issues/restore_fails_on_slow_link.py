"""`tidemark restore` never completes over a link of 10 Mbit/s, and leaves the target in 55000.

The backup has 45 MB in 8 partitions, which need 36 s on that link. The script runs the restore twice (--once: once).
--megabits=N sets the rate. With --control the rate is 1,000 Mbit/s.
"""

import sys

from harness import log_message
from operations import IS_CONTROL, OperatedCluster, report_result
from slow_link import limit_tool_bandwidth

megabits = next((float(flag.split("=")[1]) for flag in sys.argv if flag.startswith("--megabits=")), 10)
limit_tool_bandwidth((1000 if IS_CONTROL else megabits) * 125000)
source = OperatedCluster(frontend_count=1)
connection = source.open_connection(socket_timeout=60)
connection.run_query("CREATE TABLE t (id int PRIMARY KEY, x text) PARTITION BY HASH (id) PARTITIONS 8")
for index in range(5):
    connection.run_query(
        f"INSERT INTO t SELECT {index} * 10000 + i, repeat(md5(i::text), 31) FROM generate_series(1, 9000) i"
    )
log_message(source.require_tool("backup", f"{source.directory}/backup"))
source.kill_nodes(*source.names)
target = OperatedCluster(frontend_count=1, use_proxies=True)
for _ in range(1 if "--once" in sys.argv else 2):
    status, output = target.run_tool("restore", f"{source.directory}/backup", timeout=150)
    log_message(output)
    if status == 0:
        break
result = target.try_query("SELECT count(*) FROM t")
report_result(result != [("45000",)], f"the target answers {result}")
