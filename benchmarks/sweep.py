#!/usr/bin/env python3
"""Installs the freight workload once, then runs each case on the same cluster and prints one line for it.

A case is a string of `tidemark bench run` flags, which override those of --workload. `--drivers=N` in a case
spreads its load over N driver processes, and `--competing-load=SHARE` takes that share of each core in bursts (see
competing_load.py). Latencies are `p50/p99/p99.9` in milliseconds, and `role=cores/MiB`.

    benchmarks/sweep.py --cluster=--clusters=7 -- target/release/tidemark '' --scenario=lag-pause
"""

import argparse
import base64
import hashlib
import hmac
import json
import os
import secrets
import subprocess
import tempfile
import time
from typing import Any

from competing_load import run_competing_load
from local_cluster import LocalCluster

DEFAULT_CLUSTER = "--clusters=6 --ingest-workers=4"
DEFAULT_WORKLOAD = "--profile=host --seconds=20 --warmup-seconds=4"
# The time that several driver processes get to open their sessions.
CONNECT_SECONDS = 15
LABELS = {
    "Dashboard": "dashboard",
    "SingleView": "single",
    "RoundTripStatement": "statement",
    "WriteAcknowledged": "write",
    "WriteToProgress": "progress",
    "NoiseFloor": "select1",
    "SchedulerDelay": "driver_delay",
    "LaggingKeyed": "keyed",
    "LaggingScan": "whole",
    "LaggingStale": "stale",
    "Staleness": "staleness",
    "Disturbance": "operation",
}


def merge_flags(*flag_strings: str) -> dict[str, str]:
    """Returns the `--name=value` flags of all strings as a dictionary. A later value replaces an earlier one."""
    return dict(flag.split("=", 1) for flags in flag_strings for flag in flags.split())


def format_flags(flags: dict[str, str]) -> list[str]:
    return [f"{name}={value}" for name, value in flags.items()]


def format_latency(latency_ms: float | None) -> str:
    return "inf" if latency_ms is None else f"{latency_ms:.3g}" if latency_ms < 100 else f"{latency_ms:.0f}"


def format_quantiles(quantiles: dict[str, Any]) -> str:
    return "/".join(format_latency(quantiles[name]) for name in ("p50_ms", "p99_ms", "p999_ms"))


def format_report(report: dict[str, Any]) -> str:
    latencies, seconds = report["latencies"], report["profile"]["seconds"]
    fields = [f"reads={report['reads_per_second']:.0f}", f"changes={report['changes_per_second']:.0f}"]
    fields += [f"{label}={format_quantiles(latencies[name])}" for name, label in LABELS.items() if name in latencies]
    per_second = (quantiles["p99_ms"] for quantiles in report["timeline"].get("Dashboard", {}).values())
    fields.append("dashboard_by_second=" + ",".join("inf" if p99 is None else f"{p99:.0f}" for p99 in per_second))
    fields += [
        f"{role}={usage['cpu_seconds'] / seconds:.1f}/{usage['resident_mib']}"
        for role, usage in report["usage"].items()
    ]
    fields.append(f"failed={sum(quantiles['failed_count'] for quantiles in latencies.values())}")
    fields.append(f"checked={report['verification']['statement_count']}")
    fields.append(f"wrong={sum(report['verification']['violations'].values())}")
    if report["errors"]:
        fields.append(
            f"errors={sum(report['errors'].values())}:{max(report['errors'], key=report['errors'].get)[:80]!r}"
        )
    return " ".join(fields)


def enable_tls(binary: str, directory: str) -> list[str]:
    """Creates a certificate and a password, exports them to the drivers, and returns the flags of `tidemark up`.

    The SCRAM verifier has one iteration. The frontends' work does not depend on that count, and the usual 4,096 would
    spend this machine's cores on hashing that real clients do on their own.
    """
    subprocess.run([binary, "certificates", f"{directory}/tls"], check=True, capture_output=True)
    password, salt = secrets.token_hex(16), secrets.token_bytes(16)
    salted_password = hashlib.pbkdf2_hmac("sha256", password.encode(), salt, 1)
    stored_key = hashlib.sha256(hmac.digest(salted_password, b"Client Key", "sha256")).digest()
    server_key = hmac.digest(salted_password, b"Server Key", "sha256")
    fields = (base64.b64encode(field).decode() for field in (salt, stored_key, server_key))
    with open(f"{directory}/verifier", "w") as file:
        file.write("SCRAM-SHA-256$1:{}${}:{}".format(*fields))
    os.environ |= {"PGPASSWORD": password, "PGSSLROOTCERT": f"{directory}/tls/ca.crt"}
    return [
        f"--set=frontend.sql-tls-certificate={directory}/tls/server.crt",
        f"--set=frontend.sql-tls-key={directory}/tls/server.key",
        f"--set=frontend.superuser-password-file={directory}/verifier",
    ]


def run_case(binary: str, cluster: LocalCluster, flags: dict[str, str], directory: str, report_path: str) -> Any:
    """Returns the report of one case, or None if a driver failed."""
    driver_count = int(flags.pop("--drivers", 1))
    competing_share = float(flags.pop("--competing-load", 0))
    if driver_count > 1:
        flags |= {"--process-count": str(driver_count), "--start-at": str(int(time.time()) + CONNECT_SECONDS)}
    records, drivers = [f"{directory}/record-{index}" for index in range(driver_count)], []
    with run_competing_load(competing_share):
        for index, record in enumerate(records):
            command = [binary, "bench", "run", *format_flags(flags), f"--process-index={index}", f"--record={record}"]
            command += [f"--cluster-json={cluster.manifest_path}"] if index == 0 else []
            drivers.append(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        messages = [driver.communicate()[1] for driver in drivers]
    for driver, message in zip(drivers, messages):
        if driver.returncode != 0:
            print(f"a driver exited with status {driver.returncode}: {message[-300:]}")
            return None
    subprocess.run(
        [binary, "bench", "report", *records, f"--json={report_path}"], stdout=subprocess.DEVNULL, check=False
    )
    with open(report_path) as file:
        return json.load(file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--cluster", default="", help=f"flags of `tidemark up`, added to {DEFAULT_CLUSTER}")
    parser.add_argument("--workload", default="", help=f"flags of the workload, added to {DEFAULT_WORKLOAD}")
    parser.add_argument("--server-binary", help="runs the cluster with another build than the driver")
    parser.add_argument("--output-directory", help="keeps the JSON report of each case")
    parser.add_argument("--tls", action="store_true", help="connects the clients with TLS and a SCRAM password")
    options = parser.parse_args()
    cluster_flags = format_flags(merge_flags(DEFAULT_CLUSTER, options.cluster))
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(
            options.server_binary or options.binary,
            f"{directory}/data",
            cluster_flags + (enable_tls(options.binary, directory) if options.tls else []),
        ) as cluster,
    ):
        workload = f"{DEFAULT_WORKLOAD} {options.workload} --addresses={','.join(cluster.list_sql_addresses())}"
        subprocess.run([options.binary, "bench", "install", *format_flags(merge_flags(workload))], check=True)
        output_directory = options.output_directory or directory
        os.makedirs(output_directory, exist_ok=True)
        for index, case in enumerate(options.cases):
            flags = merge_flags(workload, case)
            report = run_case(options.binary, cluster, flags, directory, f"{output_directory}/case-{index}.json")
            summary = format_report(report) if report else "failed"
            print(f"[{case}] {summary}", flush=True)


if __name__ == "__main__":
    main()
