"""C42: a restore of 1.1 MB does not finish over a link of 0.6 Mbit/s, on which that takes 15 s.

Its first commit exceeds the lifetime of 10 s in every attempt. Control: the link has 10 Mbit/s.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from slow_link import limit_tool_bandwidth

limit_tool_bandwidth(1_250_000 if IS_CONTROL else 75_000)
source = start_small_cluster()
source.open_connection().run_query("""
    CREATE TABLE scans (id int PRIMARY KEY, note text) PARTITION BY HASH (id) PARTITIONS 1;
    INSERT INTO scans SELECT id, repeat(md5(id::text), 31) FROM generate_series(1, 1100) id""")
backup_directory = f"{source.directory}/backup"
assert source.run_tool("backup", backup_directory)[0] == 0
source.kill_nodes(*source.names)
status, output = start_small_cluster(use_proxies=True).run_tool("restore", backup_directory, timeout=25)
exit_with_verdict([f"the restore exits with status {status}: {output}"] if status else [])
