"""Coordinators that keep `--initialize` and lose all disks start an empty deployment, which a stateless frontend serves.

With --control they restart without the flag.
"""

import shutil

from answer_helpers import IS_CONTROL, exit_with_verdict
from harness import Cluster, is_error, wait_until

cluster = Cluster(frontend_count=1)
cluster.open_connection().run_query("CREATE TABLE shipments (id int PRIMARY KEY); INSERT INTO shipments VALUES (1)")
names = [*cluster.list_nodes("coordinator"), "frontend-00"]
cluster.kill_nodes(*names)
for name in names:
    shutil.rmtree(cluster.get_data_directory(name))
    cluster.start_node(name, *(["--initialize"] if name != "frontend-00" and not IS_CONTROL else []))
wait_until(lambda: not is_error(cluster.try_query("SELECT mz_now()")), 10 if IS_CONTROL else 60)
result = cluster.try_query("TABLE shipments")
exit_with_verdict([f"an acknowledged table gives {result}"] if is_error(result) and result.state == "42P01" else [])
