#!/usr/bin/env python3
"""Runs the scripts of issues.toml, each of which is expected to show an open bug for that bug's reason.

A script starts its own nodes from the binary in its first argument. It exits with status 1 while its bug shows, with 0
if it does not, and with 2 if its set-up fails. With `--control` it omits the trigger. Some scripts need user namespaces,
and some the Python packages of tests/clients/requirements.txt.
"""

import argparse
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
# Three times the duration of the slowest script.
TIMEOUT_SECONDS = 400


@dataclass
class Issue:
    """One entry of issues.toml."""

    id: str
    kind: str
    description: str
    workaround: str
    # Empty if no script shows the bug.
    script: str = ""
    # The Rust test that shows it instead. `cargo test` runs that.
    test: str = ""
    # A regular expression for the output that shows the bug.
    reason: str = ""
    arguments: list[str] = field(default_factory=list)
    # Whether the script mounts file systems, for which it gets namespaces of its own.
    has_mounts: bool = False


def check_issue(issue: Issue, binary_path: Path) -> bool:
    """Runs the script of `issue`, and returns whether its outcome is expected."""
    command = ["timeout", "--kill-after=20", str(TIMEOUT_SECONDS), sys.executable, "-B"]
    command += [str(SCRIPT_DIRECTORY / issue.script), str(binary_path), *issue.arguments]
    if issue.has_mounts:
        command = ["unshare", "--map-root-user", "--mount", *command]
    start_time = time.monotonic()
    # A pipe would stay open for as long as any process that the script has started.
    with tempfile.TemporaryFile("w+", errors="replace") as log_file:
        status = subprocess.run(
            command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, check=False
        ).returncode
        log_file.seek(0)
        output = log_file.read()
    if status == 1 and re.search(issue.reason, output):
        is_expected, outcome = True, "fails as expected"
    elif status == 0:
        is_expected, outcome = False, "PASSES; if it is fixed, remove it from issues.toml and run docs/generate.py"
    else:
        is_expected, outcome = False, f"FAILS FOR ANOTHER REASON than {issue.reason!r}, with status {status}"
    report = f"{issue.id:4} {time.monotonic() - start_time:4.0f} s  {issue.script}: {outcome}"
    print(report if is_expected else f"{report}\n{output[-3000:]}", flush=True)
    return is_expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the path of `tidemark`")
    parser.add_argument("ids", nargs="*", help="the bugs to run; default: all")
    parser.add_argument("--parallel", type=int, default=8)
    options = parser.parse_args()
    issues = [Issue(**entry) for entry in tomllib.loads((SCRIPT_DIRECTORY / "issues.toml").read_text())["issue"]]
    if unknown_ids := set(options.ids) - {issue.id for issue in issues}:
        parser.error(f"issues.toml does not list {sorted(unknown_ids)}")
    if incomplete_ids := [issue.id for issue in issues if issue.script and not issue.reason]:
        parser.error(f"issues.toml has a script without a reason for {incomplete_ids}")
    issues = [issue for issue in issues if issue.script and (not options.ids or issue.id in options.ids)]
    with ThreadPoolExecutor(options.parallel) as executor:
        return int(not all(list(executor.map(lambda issue: check_issue(issue, options.binary.resolve()), issues))))


if __name__ == "__main__":
    sys.exit(main())
