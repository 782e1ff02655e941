#!/usr/bin/env python3
"""Checks the files of deploy/ without a service manager, a container engine or Kubernetes.

tests/deploy/check.py target/debug/tidemark
"""

import contextlib
import json
import os
import re
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import kubernetes_validate
import psycopg
import yaml

ROOT = Path(__file__).resolve().parents[2]
BINARY = str(Path(sys.argv[1]).resolve())
READY_TIMEOUT_SECONDS = 120
MANIFESTS = yaml.safe_load((ROOT / "deploy/kubernetes.yaml").read_text())["items"]
PODS = {
    f"{manifest['metadata']['name']}-{index}": manifest["spec"]
    for manifest in MANIFESTS
    if manifest["kind"] == "StatefulSet"
    for index in range(manifest["spec"]["replicas"])
}
ADDRESSES = {name: f"127.75.{os.getpid() % 256}.{index + 1}" for index, name in enumerate(PODS)}


def check_unit(directory):
    unit = (ROOT / "deploy/tidemark@.service").read_text()
    path = directory / "tidemark@ingest.service"
    path.write_text(unit.replace("ExecStart=tidemark", f"ExecStart={BINARY}"))
    result = subprocess.run(["systemd-analyze", "verify", path], capture_output=True, text=True, check=False)
    # An unknown key is only a warning.
    assert result.returncode == 0 and "tidemark" not in result.stderr, result.stderr


def check_build_context():
    """The files from which Cargo built the executable must be among those that the Containerfile copies."""
    lines = re.findall(r"(?m)^COPY (?!--from)(.*) \S+$", (ROOT / "deploy/Containerfile").read_text())
    copied = [ROOT / name for line in lines for name in line.split()]
    inputs = [Path(name).resolve() for name in Path(f"{BINARY}.d").read_text().split(":", 1)[1].split()]
    missing = [path for path in inputs if not any(path.is_relative_to(source) for source in copied)]
    assert inputs and not missing, missing


def build_pod_command(directory, name, config_maps):
    """Runs the container's script, and gives the resulting flags this machine's addresses and paths."""
    template = PODS[name]["template"]
    [container] = template["spec"]["containers"]
    labels = template["metadata"]["labels"] | {"topology.kubernetes.io/zone": f"zone-{name[-1]}"}
    fields = {f"metadata.labels['{key}']": value for key, value in labels.items()} | {"metadata.name": name}
    environment = {"PATH": f"{directory}/bin:{os.defpath}"}
    for variable in container["env"]:
        match variable["valueFrom"]:
            case {"fieldRef": {"fieldPath": path}}:
                environment[variable["name"]] = fields[path]
            case {"configMapKeyRef": {"name": map_name, "key": key}} if map_name in config_maps:
                environment[variable["name"]] = config_maps[map_name][key]
    flags = subprocess.check_output(container["command"], env=environment, text=True)
    flags = re.sub(rf"([\w-]+)\.{PODS[name]['serviceName']}", lambda match: ADDRESSES[match[1]], flags)
    volumes = {"data": directory / name, "credentials": directory / "credentials"}
    for mount in container["volumeMounts"]:
        flags = flags.replace(f"={mount['mountPath']}", f"={volumes[mount['name']]}")
    return [BINARY, *flags.replace("0.0.0.0", ADDRESSES[name]).splitlines()]


def wait_until_ready(directory, name, process):
    probe = PODS[name]["template"]["spec"]["containers"][0]["readinessProbe"]["httpGet"]
    context = ssl.create_default_context(cafile=directory / "credentials/ca.crt")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    deadline = time.monotonic() + READY_TIMEOUT_SECONDS
    while time.monotonic() < deadline and process.poll() is None:
        with contextlib.suppress(OSError):
            return opener.open(f"{probe['scheme']}://{ADDRESSES[name]}:{probe['port']}{probe['path']}", timeout=5)
        time.sleep(0.2)
    raise AssertionError(f"{name} is not ready: {(directory / f'{name}.log').read_text()}")


@contextlib.contextmanager
def run_pods(directory, config_maps):
    with contextlib.ExitStack() as stack:
        processes = {}
        for name, spec in PODS.items():
            if "volumeClaimTemplates" not in spec:
                shutil.rmtree(directory / name, ignore_errors=True)
            log = stack.enter_context(open(directory / f"{name}.log", "a"))
            command = build_pod_command(directory, name, config_maps)
            processes[name] = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            stack.callback(processes[name].kill)
        for name, process in processes.items():
            wait_until_ready(directory, name, process)
        [service] = (manifest for manifest in MANIFESTS if '"sql"' in json.dumps(manifest["spec"].get("ports")))
        address = f"{ADDRESSES['tidemark-frontend-0']}:{service['spec']['ports'][0]['port']}"
        options = f"sslmode=verify-full&sslrootcert={directory}/credentials/ca.crt"
        yield stack.enter_context(psycopg.connect(f"postgres://postgres:example@{address}?{options}", autocommit=True))


def check_manifests(directory):
    for manifest in MANIFESTS:
        kubernetes_validate.validate(manifest, "1.35", strict=True)
    (directory / "bin").mkdir()
    (directory / "bin/tidemark").write_text('#!/bin/sh\nprintf "%s\\n" "$@"\n')
    (directory / "bin/tidemark").chmod(0o755)
    hosts = ",".join(ADDRESSES.values())
    subprocess.run([BINARY, "certificates", directory / "credentials", "--hosts", hosts], check=True)
    (directory / "credentials/password").write_text("example")
    with run_pods(directory, {"tidemark-initialize": {"initialize": "yes"}}) as connection:
        connection.execute("CREATE TABLE scans (id int PRIMARY KEY)")
        connection.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM scans")
        connection.execute("INSERT INTO scans VALUES (3), (4)")
    with run_pods(directory, {}) as connection:
        assert connection.execute("TABLE total").fetchall() == [(7,)]
        zones = dict(connection.execute("SELECT name, zone FROM tidemark.nodes").fetchall())
        assert zones == {name: f"zone-{name[-1]}" for name in PODS}, zones


with tempfile.TemporaryDirectory() as temporary_directory:
    check_unit(Path(temporary_directory))
    check_build_context()
    check_manifests(Path(temporary_directory))
