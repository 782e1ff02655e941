#!/usr/bin/env python3
"""Measures how much expensive work delays strict reads of 20 small views, and writes to their table.

Each scenario starts a cluster, runs both probes in an open loop with pgbench, and meanwhile disturbs the cluster.
Latencies are `p50/p99/max` in milliseconds. `cancellation` instead reports how long after its timeout a statement
fails, and the CPU time that the cluster uses in the following half second. It needs Linux, psql and pgbench.

    taskset -c 0-7 benchmarks/isolation.py target/release/tidemark quiet many-views
"""

import argparse
import glob
import os
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass, field

from local_cluster import LocalCluster

SMALL_VIEW_COUNT = 20
SCHEMA = """CREATE TABLE events (id int PRIMARY KEY, amount int);
INSERT INTO events SELECT generate_series(0, 999), 1;
""" + "".join(
    f"CREATE MATERIALIZED VIEW small_{index} AS SELECT id / 10 AS id, sum(amount + {index}) FROM events GROUP BY 1;"
    for index in range(SMALL_VIEW_COUNT)
)
# The rate per second and the statement of each probe.
PROBES = {
    "read": (
        500,
        "SELECT * FROM small_0 "
        + " ".join(f"JOIN small_{index} USING (id)" for index in range(1, SMALL_VIEW_COUNT))
        + " WHERE id = :id",
    ),
    "write": (100, "INSERT INTO events VALUES (:id, :amount) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount"),
}
LARGE_TABLE = "CREATE TABLE large (id int PRIMARY KEY, value int);" + "".join(
    f"INSERT INTO large SELECT generate_series({start}, {start + 499_999}), 0;"
    for start in range(0, 2_000_000, 500_000)
)
DOCUMENTS = """CREATE TABLE documents (id int PRIMARY KEY, body text);
INSERT INTO documents SELECT generate_series(1, 1000), repeat('x', 100000);"""
ROLLUP_COUNT = 60
REHYDRATION_TIMEOUT_SECONDS = 20
TIMEOUT_SECONDS = 0.3
# Each takes seconds: on a worker, in a frontend's query, and in its planner.
SLOW_STATEMENTS = [
    "SELECT id FROM events WHERE id < 200 AND md5(repeat(amount::text, 10000000)) = ''",
    "SELECT n FROM generate_series(100, 199) n WHERE md5(repeat(n::text, 3000000)) = ''",
    "SELECT repeat('a', 60000) LIKE '%' || repeat('a', 30000) || 'b'",
]


@dataclass
class Scenario:
    setup: str = ""
    # Runs once, a second after the probes have started.
    disturbance: str = ""
    flags: list[str] = field(default_factory=lambda: ["--workers-per-cluster=1"])
    kills_lane: bool = False


def build_view_scenario(view_count: int, flags: list[str]) -> Scenario:
    """Each of the views gets a backlog of steps that take seconds."""
    query = "SELECT count(*) FROM jobs, generate_series(1, size)"
    views = "".join(f"CREATE MATERIALIZED VIEW slow_{index} AS {query};" for index in range(view_count))
    return Scenario("CREATE TABLE jobs (size int);" + views, "INSERT INTO jobs VALUES (100000000);" * 20, flags)


def build_scenarios() -> dict[str, Scenario]:
    rollups = "".join(
        f"CREATE MATERIALIZED VIEW rollup_{index} AS SELECT id / 8, max(value) FROM large "
        f"WHERE id >= {index * 20_000} AND id < {index * 20_000 + 800_000} GROUP BY 1;"
        for index in range(ROLLUP_COUNT)
    )
    wait_for_rollups = "".join(f"SELECT 1 FROM rollup_{index} LIMIT 1;" for index in range(ROLLUP_COUNT))
    wait_for_table = "SELECT 1 FROM large WHERE id = 1;"
    two_threads = "--set=compute.threads=2"
    return {
        "quiet": Scenario(),
        "one-view": build_view_scenario(1, ["--workers-per-cluster=1"]),
        "many-views": build_view_scenario(4 * len(os.sched_getaffinity(0)), ["--workers-per-cluster=1"]),
        "five-workers": build_view_scenario(40, ["--workers-per-cluster=5", two_threads]),
        "rehydration": Scenario(
            LARGE_TABLE + rollups + wait_for_rollups,
            flags=["--workers-per-cluster=10", "--replication-factor=2", two_threads],
            kills_lane=True,
        ),
        "filter": Scenario(DOCUMENTS, "SELECT id FROM documents WHERE body ILIKE '%absent%';" * 2),
        "update": Scenario(LARGE_TABLE + wait_for_table, "UPDATE large SET value = value + 1"),
        "truncate": Scenario(LARGE_TABLE + wait_for_table, "TRUNCATE large"),
        "cancellation": Scenario(),
    }


def run_sql(url: str, sql: str, must_succeed: bool = True) -> str:
    command = ["psql", url, "-XAtq", "-v", "ON_ERROR_STOP=1"]
    errors = None if must_succeed else subprocess.DEVNULL
    script = "SET statement_timeout = 0;" + sql
    return subprocess.run(
        command, input=script, text=True, check=must_succeed, stdout=subprocess.PIPE, stderr=errors
    ).stdout


def start_probe(url: str, directory: str, name: str, seconds: int) -> subprocess.Popen[bytes]:
    rate, statement = PROBES[name]
    with open(f"{directory}/{name}.sql", "w") as script:
        script.write(f"\\set id random(0, 99)\n\\set amount random(0, 1000000)\n{statement}\n")
    command = ["pgbench", "-n", "-Mprepared", "-c16", f"-R{rate}", f"-T{seconds}", f"-f{directory}/{name}.sql"]
    command += ["-l", f"--log-prefix={directory}/{name}-log", url]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL)


def summarize_probe(directory: str, name: str) -> str:
    [path] = glob.glob(f"{directory}/{name}-log*")
    with open(path) as log:
        latencies_ms = sorted(int(line.split()[2]) / 1000 for line in log)
    quantiles = [latencies_ms[int(fraction * (len(latencies_ms) - 1))] for fraction in (0.5, 0.99, 1)]
    return f"{name}=" + "/".join(f"{value:.1f}" for value in quantiles)


def kill_lane(cluster: LocalCluster, url: str) -> None:
    """Kills as many compute workers as leaves every view a replica, and waits until their views are hydrated."""
    lost_views: set[str] = set()
    process_ids = []
    for worker in cluster.list_nodes("compute"):
        views = run_sql(url, f"SELECT name FROM tidemark.placements WHERE node = '{worker['name']}'").split()
        if lost_views.isdisjoint(views):
            lost_views.update(views)
            process_ids.append(worker["pid"])
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    deadline = time.monotonic() + REHYDRATION_TIMEOUT_SECONDS
    is_hydrated = "SELECT bool_and(is_hydrated) FROM tidemark.placements"
    for expected in ["f\n", "t\n"]:
        while run_sql(url, is_hydrated) != expected and time.monotonic() < deadline:
            time.sleep(0.1)


def measure_probes(cluster: LocalCluster, url: str, directory: str, scenario: Scenario, seconds: int) -> str:
    probes = [start_probe(url, directory, name, seconds) for name in PROBES]
    time.sleep(1)
    started_at = time.monotonic()
    run_sql(url, scenario.disturbance)
    if scenario.kills_lane:
        kill_lane(cluster, url)
    disturbance_seconds = time.monotonic() - started_at
    exit_codes = [probe.wait() for probe in probes]
    if any(exit_codes):
        return "a probe has failed"
    return " ".join(summarize_probe(directory, name) for name in PROBES) + f" disturbance={disturbance_seconds:.1f}s"


def read_cpu_ms(cluster: LocalCluster) -> float:
    return 1000 * cluster.read_cpu_seconds("frontend", "ingest")


def measure_cancellation(cluster: LocalCluster, url: str) -> str:
    results = []
    for statement in SLOW_STATEMENTS:
        started_at = time.monotonic()
        run_sql(url, f"SET statement_timeout = {1000 * TIMEOUT_SECONDS:.0f}; {statement}", must_succeed=False)
        late_ms = 1000 * (time.monotonic() - started_at - TIMEOUT_SECONDS)
        cpu_ms = read_cpu_ms(cluster)
        time.sleep(0.5)
        results.append(f"late={late_ms:.0f},cpu={read_cpu_ms(cluster) - cpu_ms:.0f}")
    return " ".join(results)


def main() -> None:
    scenarios = build_scenarios()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("scenarios", nargs="+", choices=scenarios)
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--cluster", default="", help="further flags of `tidemark up`")
    options = parser.parse_args()
    for name in options.scenarios:
        scenario = scenarios[name]
        flags = ["--frontends=1", "--clusters=1", *scenario.flags, *options.cluster.split()]
        with tempfile.TemporaryDirectory() as directory, LocalCluster(options.binary, directory, flags) as cluster:
            url = f"postgres://postgres@{cluster.list_sql_addresses()[0]}/postgres"
            run_sql(url, SCHEMA + scenario.setup)
            if name == "cancellation":
                print(name, measure_cancellation(cluster, url), flush=True)
            else:
                print(name, measure_probes(cluster, url, directory, scenario, options.seconds), flush=True)


if __name__ == "__main__":
    main()
