#!/usr/bin/env python3
"""Compares read transactions per server CPU-second with PostgreSQL, under the same pgbench scripts.

Tidemark serves 20 materialized views; PostgreSQL serves the same rows from static indexed tables.
The CPU time is that of every server process, including Tidemark's idle ticks. Systems alternate
within each repetition. It needs Linux, psql, pgbench and PostgreSQL's server programs.

    benchmarks/compare_postgres.py target/release/tidemark
"""

import argparse
import contextlib
import glob
import json
import os
import re
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

VIEW_COUNT = 20
KEY_COUNT = 10_000
LOOKUPS = [f"SELECT total, event_count FROM view_{index} WHERE id = :id;" for index in range(VIEW_COUNT)]
JOIN = "SELECT {} FROM view_0 {} WHERE view_0.id = :id;".format(
    ", ".join(f"view_{index}.total" for index in range(VIEW_COUNT)),
    " ".join(f"JOIN view_{index} ON view_{index}.id = view_0.id" for index in range(1, VIEW_COUNT)),
)
# The protocol and the statements of each script.
SCRIPTS = {
    "select": ("prepared", LOOKUPS[:1]),
    "pipeline": ("prepared", ["\\startpipeline", "BEGIN READ ONLY;", *LOOKUPS, "COMMIT;", "\\endpipeline"]),
    "join": ("prepared", [JOIN]),
    "literal-select": ("simple", LOOKUPS[:1]),
    "literal-join": ("simple", [JOIN]),
}


def run_sql(url: str, sql: str) -> str:
    command = ["psql", url, "-XAtq", "-v", "ON_ERROR_STOP=1"]
    return subprocess.run(command, input=sql, text=True, check=True, stdout=subprocess.PIPE).stdout


def install_schema(url: str, is_tidemark: bool) -> None:
    statements = [
        "CREATE TABLE events (id int PRIMARY KEY, amount int);",
        f"INSERT INTO events SELECT id, id % 97 FROM generate_series(0, {2 * KEY_COUNT - 1}) AS id;",
    ]
    for index in range(VIEW_COUNT):
        query = (
            f"SELECT id / 2 AS id, sum(amount + {index}) AS total, count(*) AS event_count FROM events GROUP BY id / 2"
        )
        if is_tidemark:
            statements.append(f"CREATE MATERIALIZED VIEW view_{index} IN CLUSTER cluster_{index % 2} AS {query};")
        else:
            statements.append(f"CREATE TABLE view_{index} AS {query}; ALTER TABLE view_{index} ADD PRIMARY KEY (id);")
    run_sql(url, "\n".join(statements + ([] if is_tidemark else ["VACUUM ANALYZE;"])))


def read_cpu_seconds(root_pid: int) -> float:
    """Returns the CPU time of a process and its children, living or reaped."""
    tick_count = 0
    for path in glob.glob("/proc/[0-9]*/stat"):
        with contextlib.suppress(OSError), open(path) as file:
            fields = file.read().rpartition(")")[2].split()
            if root_pid in (int(path.split("/")[2]), int(fields[1])):
                tick_count += sum(map(int, fields[11:15]))
    return tick_count / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def run_server(command: list[str], is_ready: Callable[[], bool], cpus: list[int], **options: Any) -> Iterator[int]:
    options["preexec_fn"] = lambda: os.sched_setaffinity(0, cpus)
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **options)
    try:
        while not is_ready():
            if process.poll() is not None:
                raise SystemExit(f"{command[0]} exited with status {process.returncode}")
            time.sleep(0.1)
        yield process.pid
    finally:
        process.terminate()
        process.wait()


def start_tidemark(stack: contextlib.ExitStack, binary: str, flags: list[str], cpus: list[int]) -> tuple[int, str]:
    directory = stack.enter_context(tempfile.TemporaryDirectory())
    manifest_path = f"{directory}/cluster.json"
    command = [binary, "up", "--port=0", "--frontends=1", f"--data-dir={directory}", *flags]
    pid = stack.enter_context(run_server(command, lambda: os.path.exists(manifest_path), cpus))
    with open(manifest_path) as file:
        address = next(node["sql_address"] for node in json.load(file)["nodes"] if node["role"] == "frontend")
    return pid, f"postgres://postgres@{address}/postgres"


def start_postgres(
    stack: contextlib.ExitStack, program_directory: str, client_count: int, cpus: list[int], flags: Sequence[str] = ()
) -> tuple[int, str]:
    directory = stack.enter_context(tempfile.TemporaryDirectory())
    options: dict[str, Any] = {"cwd": directory}
    if os.geteuid() == 0:  # PostgreSQL does not run as root.
        options["user"] = "nobody"
        subprocess.run(["chown", "nobody", directory], check=True)
    subprocess.run(
        [f"{program_directory}/initdb", "-U", "postgres", "-A", "trust", "data"],
        check=True,
        stdout=subprocess.DEVNULL,
        **options,
    )
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    url = f"postgres://postgres@127.0.0.1:{port}/postgres"
    command = [
        f"{program_directory}/postgres",
        "-D",
        "data",
        "-k",
        directory,
        "-p",
        str(port),
        "-N",
        str(client_count + 10),
        *flags,
    ]
    # With a generic plan, PostgreSQL plans a prepared statement once instead of at least six times.
    command += ["-c", "shared_buffers=512MB", "-c", "plan_cache_mode=force_generic_plan"]

    def is_ready() -> bool:
        return subprocess.run(["pg_isready", "-q", "-d", url], check=False).returncode == 0

    return stack.enter_context(run_server(command, is_ready, cpus, **options)), url


def measure_script(pid: int, url: str, name: str, arguments: argparse.Namespace) -> tuple[float, float]:
    """Returns the transactions per CPU-second and per second."""
    protocol, statements = SCRIPTS[name]
    script = "\n".join([f"\\set id random(0, {KEY_COUNT - 1})", *statements, ""])
    command = ["pgbench", url, "-n", "-f", "-", "-M", protocol, "-T", str(arguments.seconds)]
    command += ["-c", str(arguments.clients), "-j", str(min(arguments.clients, 8))]
    start_seconds = read_cpu_seconds(pid)
    report = subprocess.run(command, input=script, text=True, check=True, stdout=subprocess.PIPE).stdout
    transaction_count = int(re.findall(r"actually processed: (\d+)", report)[0])
    return transaction_count / (read_cpu_seconds(pid) - start_seconds), transaction_count / arguments.seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("binaries", nargs="+", help="one or more tidemark binaries")
    parser.add_argument("--clients", type=int, default=64)
    parser.add_argument(
        "--server-cpus", type=int, help="confine each system to this many CPUs, and pgbench to the others"
    )
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--scripts", nargs="+", choices=SCRIPTS, default=list(SCRIPTS))
    parser.add_argument("--up-flag", action="append", default=[], help="a further flag of tidemark up")
    parser.add_argument("--postgres-programs", default=max(glob.glob("/usr/lib/postgresql/*/bin"), default="/usr/bin"))
    arguments = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))
    server_cpus = cpus[: arguments.server_cpus]
    os.sched_setaffinity(0, cpus[len(server_cpus) :] or cpus)
    with contextlib.ExitStack() as stack:
        systems = {"PostgreSQL": start_postgres(stack, arguments.postgres_programs, arguments.clients, server_cpus)}
        systems |= {
            binary: start_tidemark(stack, binary, arguments.up_flag, server_cpus) for binary in arguments.binaries
        }
        for system, (_, url) in systems.items():
            install_schema(url, system != "PostgreSQL")
        check_sql = "\n".join([JOIN, *LOOKUPS]).replace(":id", "4242")
        if len({run_sql(url, check_sql) for _, url in systems.values()}) != 1:
            raise SystemExit("the systems return different rows")
        print(
            "| Script | System | Transactions per CPU-second, each run | Median / PostgreSQL's | Transactions/s |\n|---|---|---|---|---|"
        )
        for name in arguments.scripts:
            runs = [
                [measure_script(*server, name, arguments) for server in systems.values()]
                for _ in range(arguments.repetitions)
            ]
            reference = statistics.median(run[0][0] for run in runs)
            for system, results in zip(systems, zip(*runs)):
                efficiencies, rates = zip(*results)
                each_run, ratio = (
                    " / ".join(f"{value:,.0f}" for value in efficiencies),
                    statistics.median(efficiencies) / reference,
                )
                print(f"| {name} | {system} | {each_run} | {ratio:.2f} | {statistics.median(rates):,.0f} |", flush=True)


if __name__ == "__main__":
    main()
