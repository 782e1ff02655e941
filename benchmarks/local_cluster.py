"""A temporary local cluster for the benchmark scripts."""

import json
import os
import subprocess
import time
from typing import Any, Self


class LocalCluster:
    """Runs `tidemark up` with `flags` in `directory` for the duration of a `with` block."""

    def __init__(self, binary: str, directory: str, flags: list[str]) -> None:
        self.manifest_path = f"{directory}/cluster.json"
        self.command = [binary, "up", "--port=0", f"--data-dir={directory}", *flags]

    def __enter__(self) -> Self:
        if os.path.exists(self.manifest_path):
            os.remove(self.manifest_path)
        self.supervisor = subprocess.Popen(self.command, stdout=subprocess.DEVNULL)
        while not os.path.exists(self.manifest_path):
            if self.supervisor.poll() is not None:
                raise SystemExit(f"tidemark up exited with status {self.supervisor.returncode}")
            time.sleep(0.01)
        return self

    def __exit__(self, *exception: object) -> None:
        self.supervisor.terminate()
        self.supervisor.wait()

    def list_nodes(self, role: str) -> list[dict[str, Any]]:
        with open(self.manifest_path) as file:
            return [node for node in json.load(file)["nodes"] if node["role"] == role]

    def list_sql_addresses(self) -> list[str]:
        return [node["sql_address"] for node in self.list_nodes("frontend")]

    def read_cpu_seconds(self, *roles: str) -> float:
        """Returns the CPU time that the nodes with `roles` have used. It needs Linux."""
        tick_count = 0
        for node in (node for role in roles for node in self.list_nodes(role)):
            with open(f"/proc/{node['pid']}/stat") as file:
                tick_count += sum(map(int, file.read().rsplit(")", 1)[1].split()[11:13]))
        return tick_count / os.sysconf("SC_CLK_TCK")


def format_latencies(latencies: dict[str, list[float]]) -> str:
    """Returns each name of `latencies` with the `p50/p99/max` of its values."""
    parts = []
    for name, samples in latencies.items():
        values = sorted(samples) or [float("inf")]
        parts.append(f"{name} " + "/".join(f"{values[int(share * (len(values) - 1))]:.1f}" for share in (0.5, 0.99, 1)))
    return ", ".join(parts)
