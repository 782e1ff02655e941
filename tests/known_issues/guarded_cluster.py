"""A cluster with a resident-memory watchdog, and a client that keeps every field of an error."""

import sys
import threading
import time

from harness import Cluster, log_message

IS_CONTROL = "--control" in sys.argv[2:]


class GuardedCluster(Cluster):
    """Sends SIGKILL to a node whose resident memory exceeds `memory_cap_mib`, as the kernel's OOM killer would."""

    def __init__(self, memory_cap_mib=2048, **options):
        self.memory_cap_mib, self.peak_mib, self.memory_kills = memory_cap_mib, {}, []
        options.setdefault("frontend_count", 1)
        super().__init__(**options)
        threading.Thread(target=self.enforce_memory_cap, daemon=True).start()

    def get_resident_mib(self, key):
        try:
            with open(f"/proc/{self.processes[key].pid}/statm") as statm_file:
                return int(statm_file.read().split()[1]) // 256
        except (OSError, KeyError, IndexError):
            return 0

    def enforce_memory_cap(self):
        killed_pids = set()
        while True:
            for key, process in list(self.processes.items()):
                resident_mib = self.get_resident_mib(key) if process.returncode is None else 0
                self.peak_mib[key] = max(self.peak_mib.get(key, 0), resident_mib)
                if resident_mib > self.memory_cap_mib and process.pid not in killed_pids:
                    killed_pids.add(process.pid)
                    process.kill()
                    self.memory_kills.append(key)
                    log_message(f"{key} exceeded memory_cap_mib={self.memory_cap_mib} and was killed")
            time.sleep(0.02)

    def list_exited_nodes(self):
        return {key: process.returncode for key, process in self.processes.items() if process.poll() is not None}

    def restart_exited_nodes(self):
        keys = list(self.list_exited_nodes())
        self.kill_nodes(*keys)
        self.start_nodes(*keys)
        return keys


def exit_with_verdict(violations):
    for violation in violations:
        log_message("VIOLATION:", violation)
    log_message("the bug showed" if violations else "the bug did not show")
    sys.exit(1 if violations else 0)
