"""A cloned ingest worker's report must not stop the original's frontends (docs/internals/fencing.md).

Steps: clone a deployment. A supervisor restarts the clone's `ingest-00` with the original's `--coordinators` whenever
it exits. The original's `ingest-00` pauses, and its coordinator leader restarts. With `--control` neither happens.
Expected: the original's frontends keep running.
"""

import time

from harness import log_message, wait_until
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


def restart_leader():
    leader = original.find_coordinator_leader()
    original.kill_nodes(leader)
    original.start_node(leader)


def supervise_clone_worker(seconds):
    """Returns the original's frontends that have exited."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if clone.processes["ingest-00"].poll() is not None:
            clone.start_node("ingest-00")
        time.sleep(0.1)
    return [name for name in original.list_nodes("frontend") if original.processes[name].poll() is not None]


restart_leader()
original.wait_until_ready()
time.sleep(2)
clone.kill_nodes(*clone.names)
clone.get_address = lambda key: (
    original.get_address(key) if key.startswith("coordinator") else f"{clone.host}:{clone.ports[key]}"
)
assert not supervise_clone_worker(2)
if not IS_CONTROL:
    original.pause_nodes("ingest-00")
    restart_leader()
if exited := wait_until(lambda: supervise_clone_worker(0.5), 30):
    log_message(original.read_log(exited[0]).splitlines()[-1])
original.resume_nodes("ingest-00")
assert all(original.processes[name].poll() is None for name in original.list_nodes("ingest"))
report_result(exited, f"frontends that exited: {exited}; a read returns {original.try_query('TABLE t')}")
