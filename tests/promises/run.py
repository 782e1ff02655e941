#!/usr/bin/env python3
"""Records clients of several features at once while real processes fail, and checks the record.

It needs Linux and PostgreSQL's server programs. The exit status is 1 on a violation, and 2 if the set-up fails.
"""

import argparse
import atexit
import glob
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "known_issues"))

import model
from harness import Cluster, Connection, SqlError, log_message, wait_until
from record import Read
from sessions import READ_RELATIONS, Workload
from verify import find_undetected_corruptions, find_violations

FLAGS = {
    "coordinator": ["--min-shared-view-bytes=65536"],
    "ingest": [f"--memory-limit-bytes={384 << 20}", "--table-memory-bytes=1000000", "--checkpoint-bytes=4000000"],
    "compute": [f"--memory-limit-bytes={1 << 30}"],
    "frontend": ["--write-buffer-bytes=1048576", "--max-buffered-result-bytes=262144"],
}
# Each must be positive on some node at some time, or the run has not exercised its feature.
COVERAGE_METRICS = (
    "cold_rows",
    'throttle_rows_per_second{table="public.feed"}',
    'throttle_rows_per_second{table="public.stock"}',
    'cache_lookups_total{outcome="hit"}',
    "view_definition_switches_total",
    "view_imports_total",
    "view_repartitionings_total",
    "table_generation_removals_total",
    "log_removals_total",
    "paged_scans_total",
    "sql_staged_commits_total",
    "sql_shared_streams",
    "ttl_deletes_total",
)
SHARED_STAGE_QUERY = "SELECT DISTINCT name FROM tidemark.memory WHERE name LIKE '%shared_stage%'"
TEMPORARY_TABLE_QUERY = "SELECT relname FROM pg_class WHERE relname = 'staging'"
RECOVERY_TIMEOUT_SECONDS = 60


class Upstream:
    """A PostgreSQL server on `host`."""

    def __init__(self, host):
        self.address, self.directory = (host, 20999), tempfile.mkdtemp(prefix="upstream-")
        self.program_directory = max(glob.glob("/usr/lib/postgresql/*/bin"))
        self.options = {"cwd": self.directory, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        if os.geteuid() == 0:  # PostgreSQL does not run as root.
            self.options["user"] = "nobody"
            shutil.chown(self.directory, "nobody")
        subprocess.run([f"{self.program_directory}/initdb", "-Upostgres", "-Atrust", "."], check=True, **self.options)
        atexit.register(shutil.rmtree, self.directory)
        atexit.register(self.crash_server)
        self.start_server()

    def start_server(self):
        command = [f"{self.program_directory}/postgres", "-D.", "-h", self.address[0], f"-p{self.address[1]}"]
        command += ["--wal_level=logical", "--unix_socket_directories=", "--max_wal_size=256MB"]
        self.process = subprocess.Popen(command, **self.options)
        probe = [f"{self.program_directory}/pg_isready", "-qh", self.address[0], f"-p{self.address[1]}"]
        assert wait_until(lambda: subprocess.call(probe) == 0) and self.process.poll() is None

    def crash_server(self):
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()

    def connect(self):
        return Connection(self.address)


def create_schema(cluster, upstream):
    """Returns a timestamp at which all relations exist, and which precedes all recorded writes."""
    connection, upstream_connection = cluster.open_connection(), upstream.connect()
    for table, target in (("feed", upstream_connection), ("stock", connection)):
        target.run_query(
            f"CREATE TABLE {table} {model.COLUMNS}; CREATE TABLE {table}_receipts (sequence int);"
            "CREATE TABLE fences (block int PRIMARY KEY, sequence int);"
            f"INSERT INTO fences SELECT n, 0 FROM generate_series(0, {model.BLOCK_COUNT}) n"
        )
        target.run_query(f"INSERT INTO {table} {model.format_row_query(range(model.BLOCK_COUNT), 1)}")
    upstream_connection.run_query("CREATE PUBLICATION feed FOR TABLE feed, feed_receipts")
    for statement in (
        f"CREATE CONNECTION upstream TO POSTGRES (HOST '{upstream.address[0]}', PORT {upstream.address[1]}, "
        + "USER 'postgres', DATABASE 'postgres', SSL MODE 'disable')",
        "CREATE SOURCE origin FROM POSTGRES CONNECTION upstream (PUBLICATION 'feed') FOR ALL TABLES",
        "CREATE TABLE weights (slot int PRIMARY KEY, weight bigint)",
        f"INSERT INTO weights SELECT n, n FROM generate_series(0, {model.BLOCK_ROW_COUNT - 1}) n",
        "SELECT count(*) FROM feed",
        *(f"ALTER TABLE {table}_receipts SET (RETAIN HISTORY FOR '1h')" for table in model.TABLES),
    ):
        connection.run_query(statement)
    for table in model.TABLES:
        for view in model.VIEWS:
            connection.run_query(model.format_view_definition(table, view))
            connection.run_query(f"SELECT count(*) FROM {table}_{view}")
    return int(connection.run_query("SELECT mz_now()")[0][0])


def sample_coverage(cluster, workload, coverage):
    while not workload.stop_event.wait(1):
        workload.bursting_table = {0: "feed", 4: "stock"}.get(int(time.monotonic() / 8) % 8)
        for name in cluster.names:
            for line in cluster.list_metrics(name, ""):
                metric, value = line.removeprefix("tidemark_").rsplit(" ", 1)
                if metric in coverage:
                    coverage[metric] = max(coverage[metric], float(value))
        if isinstance(stages := cluster.try_query(SHARED_STAGE_QUERY), list):
            coverage["shared stages"] = max(coverage["shared stages"], len(stages))


def inject_fault(cluster, upstream, generator, record):
    kinds = ["kill"] * 5 + ["pause"] * 4 + ["empty disk", "kill role", "kill all", "crash upstream"]
    kind = generator.choice(kinds + ["partition"] * (6 if cluster.proxy else 0))
    role = generator.choice(("coordinator", "ingest", "compute", "frontend"))
    targets, duration_seconds = [generator.choice(cluster.list_nodes(role))], generator.choice((0.1, 1, 3, 7))
    if generator.random() < 0.5 and role == "coordinator":
        targets = [cluster.find_coordinator_leader()]
    targets = {"kill role": cluster.list_nodes(role), "kill all": cluster.names, "crash upstream": []}.get(
        kind, targets
    )
    log_message(f"fault at {time.time():.3f}: {kind} {targets} for {duration_seconds} s")
    record.counts[f"fault {kind}"] += 1
    if kind == "pause":
        cluster.pause_nodes(*targets)
        time.sleep(duration_seconds)
        cluster.resume_nodes(*targets)
    elif kind == "partition":
        cluster.set_partition((targets, generator.choice((cluster.names, generator.sample(cluster.names, 4)))))
        time.sleep(duration_seconds)
        cluster.set_partition()
    elif kind == "crash upstream":
        upstream.crash_server()
        time.sleep(duration_seconds)
        upstream.start_server()
    else:
        cluster.kill_nodes(*targets)
        if kind == "empty disk":
            shutil.rmtree(cluster.get_data_directory(targets[0]))
        time.sleep(duration_seconds)
        cluster.start_nodes(*targets)


def observe_until_empty(record, promise, label, list_items, timeout=RECOVERY_TIMEOUT_SECONDS):
    """Records a violation and returns False, unless `list_items` returns an empty list within `timeout` seconds."""
    items = [] if wait_until(lambda: list_items() == [], timeout) else list_items()
    record.observations.append((promise, label, items if isinstance(items, list) else str(items), []))
    return items == []


def wait_for_readiness(cluster, record, names):
    def list_unready_nodes():
        unready_names = [name for name in names if cluster.list_metrics(name, "ready 1") == []]
        return [(name, cluster.processes[name].poll(), cluster.fetch_http(name, "/readyz")) for name in unready_names]

    return observe_until_empty(record, "recovery", "unready nodes", list_unready_nodes)


def take_backups(cluster, workload, directory, backup_paths):
    """Keeps the latest complete backup in `backup_paths`."""
    while not workload.stop_event.wait(20):
        path = f"{directory}/{next(workload.sequences)}"
        status, output = cluster.run_tool("backup", path, timeout=60)
        workload.record.counts["failed backups" if status else "backups"] += 1
        if status:
            log_message("the backup failed:", output[-300:])
            continue
        backup_paths.append(path)
        if len(backup_paths) > 1:
            shutil.rmtree(backup_paths.pop(0))


def read_all_relations(connection):
    return [
        (table, relation, None, connection.run_query(f"SELECT * FROM {model.format_relation(table, relation)} r"))
        for table in model.TABLES
        for relation in [*READ_RELATIONS, "rows", "blocks"]
    ]


def read_retained_history(connection, record, start_timestamp, end_timestamp):
    for table in model.TABLES:
        for timestamp in range(start_timestamp, end_timestamp, 503):
            rows = connection.try_query(f"SELECT * FROM {table}_dependent AS OF {timestamp}")
            if isinstance(rows, SqlError):
                record.observations.append(("retention", f"{table}_dependent at {timestamp}", str(rows), None))
                break
            record.reads.append(Read("past", 0, 0, timestamp, [(table, "dependent", None, rows)]))


def read_final_state(cluster, upstream, record, start_timestamp):
    connection, start_time = cluster.open_connection(real_time_recency="on", socket_timeout=120), time.monotonic()
    timestamp = int(connection.run_query("BEGIN; SELECT count(*) FROM feed_receipts; SELECT mz_now()")[1][0])
    results = read_all_relations(connection)
    results.append(("feed", "blocks", None, upstream.connect().run_query(model.format_relation("feed", "blocks"))))
    record.reads.append(Read("recent", start_time, time.monotonic(), timestamp, results))
    connection.run_query("COMMIT")
    for table in model.TABLES:
        for relation in ("receipts", "factor"):
            bounds = f"AS OF {start_timestamp} UP TO {timestamp + 1}"
            for row in connection.run_query(f"SUBSCRIBE {table}_{relation} WITH (SNAPSHOT = false) {bounds}"):
                commit_timestamp, diff, sequence = map(int, row)
                if diff == 1 and (table, sequence) not in record.receipts:
                    record.receipts[table, sequence] = commit_timestamp
                elif (relation, diff) != ("factor", -1):
                    record.observations.append(("durability", f"a further change of {table}_{relation}", row, None))
    read_retained_history(connection, record, start_timestamp, timestamp)
    connection.close()


def observe_leaks(cluster, upstream, record):
    connection = cluster.open_connection()

    def observe_query(label, query, target=connection):
        observe_until_empty(record, "leak", label, lambda: target.try_query(query), timeout=150)

    timestamp = connection.run_query("SELECT mz_now()")[0][0]
    observe_query("temporary tables", TEMPORARY_TABLE_QUERY)
    unretained = "name ~ '^(feed|stock)($|_(shared|costly|joined|replaced|projected))'"
    observe_query("frozen sinces", f"SELECT name FROM tidemark.frontiers WHERE {unretained} AND since < {timestamp}")
    for statement in ("DROP SOURCE origin CASCADE", "DROP TABLE stock CASCADE"):
        connection.run_query(statement)
    observe_query("shared stages", SHARED_STAGE_QUERY)
    observe_query("memory of dropped relations", f"SELECT node, kind, name FROM tidemark.memory WHERE {unretained}")
    observe_query("replication slots", "SELECT slot_name FROM pg_replication_slots", upstream.connect())


def read_restored_backup(path, record, start_timestamp):
    cluster = Cluster(flags=FLAGS)
    status, output = cluster.run_tool("restore", path, timeout=120)
    record.observations.append(("restore", output[-300:], status, 0))
    if status == 0:
        timestamp = json.loads(Path(path, "manifest.json").read_text())["timestamp"]
        connection = cluster.open_connection()
        record.observations.append(("restore", "temporary tables", connection.run_query(TEMPORARY_TABLE_QUERY), []))
        read_retained_history(connection, record, start_timestamp, timestamp)
        record.reads.append(Read("restored", 0, 0, timestamp, read_all_relations(connection)))
    cluster.stop_cluster()


def record_run(options, backup_directory):
    host = "127.0.0.1" if options.unix_sockets else None
    cluster = Cluster(4, ("main",) * 3, use_proxies=not options.unix_sockets, flags=FLAGS, host=host)
    upstream, generator = Upstream(cluster.host), random.Random(options.seed)
    start_timestamp = create_schema(cluster, upstream)
    log_message(f"recording {cluster.host} in {cluster.directory}")
    workload, backup_paths = Workload(cluster, upstream.connect, options.seed, start_timestamp), []
    record, coverage = workload.record, dict.fromkeys([*COVERAGE_METRICS, "shared stages"], 0)
    workload.start_sessions()
    for target, arguments in ((sample_coverage, [coverage]), (take_backups, [backup_directory, backup_paths])):
        workload.threads.append(threading.Thread(target=target, args=(cluster, workload, *arguments), daemon=True))
        workload.threads[-1].start()
    deadline = time.monotonic() + options.seconds
    # Compute workers have no durable data, so the next fault may hit their hydration.
    durable_names = cluster.list_nodes("coordinator") + cluster.list_nodes("ingest")
    while wait_for_readiness(cluster, record, durable_names) and time.monotonic() < deadline:
        time.sleep(generator.choice((1, 2, 4, 12)))
        inject_fault(cluster, upstream, generator, record)
    end_time, success_times = time.monotonic(), workload.success_times
    observe_until_empty(
        record, "recovery", "stalled sessions", lambda: [key for key in success_times if success_times[key] < end_time]
    )
    workload.stop_event.set()
    for thread in workload.threads:
        thread.join()
    wait_for_readiness(cluster, record, cluster.names)
    log_message("coverage:", coverage)
    record.observations.append(("coverage", "unused features", [key for key in coverage if not coverage[key]], []))
    panics = [line for name in cluster.names for line in cluster.read_log(name).splitlines() if "panicked" in line]
    record.observations.append(("internal error", "panics", panics, []))
    try:
        read_final_state(cluster, upstream, record, start_timestamp)
        backup_paths.append(f"{backup_directory}/final")
        status, output = cluster.run_tool("backup", backup_paths[-1], timeout=60)
        record.observations.append(("backup", output[-300:], status, 0))
        observe_leaks(cluster, upstream, record)
        cluster.stop_cluster()
        for path in backup_paths:
            read_restored_backup(path, record, start_timestamp)
    except SqlError as error:
        record.observations.append(("recovery", "a statement after the last fault", str(error), None))
    return record


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the tidemark executable; it must be the first argument")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=240, help="the duration of the faults")
    parser.add_argument("--unix-sockets", action="store_true", help="use 127.0.0.1, without proxies and partitions")
    with tempfile.TemporaryDirectory(prefix="backups-") as backup_directory:
        record = record_run(parser.parse_args(), backup_directory)
    record.counts.update(f"{write.outcome} {write.kind}" for write in record.writes)
    record.counts.update(f"{read.mode} reads" for read in record.reads)
    record.counts["changes"] = sum(len(batch) for item in record.subscriptions for _, batch in item.batches)
    log_message("counts:", dict(sorted(record.counts.items())))
    violation_counts = Counter()
    for promise, description in find_violations(record):
        violation_counts[promise] += 1
        if violation_counts[promise] <= 8:
            log_message(f"VIOLATION of {promise}: {description[:1500]}")
    undetected_corruptions = find_undetected_corruptions(record)
    log_message(f"violations: {dict(violation_counts)}; undetected corruptions: {undetected_corruptions}")
    return int(bool(violation_counts or undetected_corruptions))


if __name__ == "__main__":
    sys.exit(main())
