"""C170: with all workers and frontends on two hosts, the loss of one stops the writes to the other's log.

Each host is a loopback address with one coordinator. Control: the third host also has a frontend.
"""

import itertools
import re
from concurrent.futures import ThreadPoolExecutor

from answer_helpers import IS_CONTROL, exit_with_verdict
from harness import Cluster, Connection, is_error, wait_until


class ThreeHostCluster(Cluster):
    """The number in a node's name selects its host."""

    def get_host(self, key):
        return f"{self.host.rpartition('.')[0]}.{int(key[-2:]) + 2}"

    def get_address(self, key):
        return f"{self.get_host(key)}:{self.ports[key]}"

    def start_node(self, key, *extra_flags):
        self.host = self.get_host(key)
        super().start_node(key, *extra_flags)

    def open_connection(self, index=0, **settings):
        key = f"frontend-{index:02}"
        return Connection((self.get_host(key), self.ports[key] + 3), **settings)


cluster = ThreeHostCluster(ingest_count=2, frontend_count=2 + IS_CONTROL, flags={"coordinator": ["--log-replicas=1"]})
session = cluster.open_connection()
session.run_query("CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2")
session.run_query("INSERT INTO scans SELECT generate_series(1, 8)")


def list_witness_hosts():
    return re.findall(r"-0(\d)", "".join(re.findall(r"Witnesses: .*", cluster.run_tool("status")[1])))


assert wait_until(lambda: len(hosts := list_witness_hosts()) == 3 and len(set(hosts)) == 2 + IS_CONTROL)
lost_index = int(list_witness_hosts().count("1") == 2)
cluster.kill_nodes(*(name for name in cluster.names if int(name[-2:]) == lost_index))


def can_write_any_row():
    """Half of the keys belong to the log on the surviving host."""
    with ThreadPoolExecutor(8) as executor:
        statements = [f"INSERT INTO scans VALUES ({next(keys)})" for _ in range(8)]
        results = list(executor.map(lambda sql: cluster.try_query(sql, index=1 - lost_index), statements))
    return not all(map(is_error, results))


keys = itertools.count(100)
exit_with_verdict([] if wait_until(can_write_any_row, 10) else [f"no write commits: {cluster.run_tool('status')[1]}"])
