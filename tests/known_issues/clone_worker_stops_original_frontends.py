"""One start of a clone's ingest worker with the original's --coordinators stops all frontends of the original, at every restart.

The clone has run on its own, and the original has had one election since the copy. The original's disks are current.
With --control the worker restarts with the clone's --coordinators.
"""

import time

from harness import is_error, log_message
from operations import IS_CONTROL, OperatedCluster, report_result

original, clone = (OperatedCluster(use_default_deployment_id=True) for _ in range(2))
original.open_connection().run_query("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
clone.kill_nodes(*clone.names)
time.sleep(1.5)
original.pause_nodes(*original.names)
time.sleep(0.1)
for name in original.names:
    clone.copy_directory(original.get_data_directory(name), clone.get_data_directory(name))
original.resume_nodes(*original.names)
clone.start_nodes(*clone.names)
clone.wait_until_ready()
leader = original.find_coordinator_leader()
original.kill_nodes(leader)
original.start_node(leader)
original.wait_until_ready()
time.sleep(2)

clone.kill_nodes("ingest-00")
if not IS_CONTROL:
    clone.get_address = lambda key: (
        original.get_address(key) if key.startswith("coordinator") else f"{clone.host}:{clone.ports[key]}"
    )
clone.start_node("ingest-00")
time.sleep(4)
clone.kill_nodes(*clone.names)
frontends = original.list_nodes("frontend")
log_message("exit statuses:", [original.processes[name].poll() for name in frontends])
original.kill_nodes(*frontends)
original.start_nodes(*frontends)
time.sleep(4)
results = [original.try_query("SELECT * FROM t", index) for index in range(2)]
log_message(original.read_log("frontend-00").splitlines()[-1])
if any(map(is_error, results)):
    original.kill_nodes("ingest-00", *frontends)
    original.start_node("ingest-00")
    time.sleep(2)
    original.start_nodes(*frontends)
    log_message(
        "after a restart of the original's ingest-00:", original.connect_with_retry().try_query("SELECT * FROM t")
    )
report_result(
    any(map(is_error, results)),
    f"the original, after the clone has stopped and the frontends have restarted: {results}",
)
