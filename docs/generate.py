#!/usr/bin/env python3
"""Generates the README's last section from tests/known_issues/issues.toml, or journal/README.md from the titles."""

import argparse
import re
import sys
import tomllib
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
JOURNAL_DIRECTORY = ROOT_DIRECTORY / "journal"
HEADINGS_BY_KIND = {
    "loss": "Lost data",
    "wrong-answer": "Wrong answers",
    "leak": "Leaks of hidden data",
    "outage": "Outages and hangs",
    "error": "Statements and commands that fail needlessly",
    "cost": "Needless time or memory",
}
KNOWN_ISSUES_HEADING = "## Known issues"
KNOWN_ISSUES_INTRODUCTION = f"""{KNOWN_ISSUES_HEADING}

<!-- Generated from tests/known_issues/issues.toml by `python3 docs/generate.py`. -->

These are the open bugs. Each id links to what is known about the bug. Where a bug has a script or a test, CI runs it and
checks that a failure has that bug's reason. The [SQL reference](docs/reference/sql.md#differences-from-postgresql) lists
the intended differences from PostgreSQL."""
JOURNAL_INTRODUCTION = """# Journal

<!-- Generated from the titles of the entries by `python3 docs/generate.py journal`. -->

The journal says why the code is as it is. A [decision](#decisions) has the problem, the options with their figures,
and what failed. A [bug](#bugs) has the symptom, the cause and the fix. An entry describes the code of its time: the
[manual](../docs/README.md) describes today's, and the [known issues](../README.md#known-issues) list the open bugs."""


def format_issue_row(issue: dict[str, str]) -> str:
    """Returns the table row of one `[[issue]]` block."""
    label = issue["id"]
    if entry_paths := sorted(JOURNAL_DIRECTORY.glob(f"bugs/{label}-*.md")):
        label = f"[{label}](journal/bugs/{entry_paths[0].name})"
    if "script" in issue:
        label += f" ([script](tests/known_issues/{issue['script']}))"
    if "test" in issue:
        test_path, test_name = issue["test"].split("::")
        if f"fn {test_name}(" not in (ROOT_DIRECTORY / test_path).read_text("utf-8"):
            sys.exit(f"issues.toml: {test_path} lacks the test {test_name} of {issue['id']}")
        label += f" ([test]({test_path}))"
    cells = [" ".join(text.split()).replace("|", r"\|") for text in (label, issue["description"], issue["workaround"])]
    return f"| {' | '.join(cells)} |"


def render_known_issues() -> list[str]:
    """Returns the lines of the README, whose last section has one table for each kind that has an issue."""
    issues = tomllib.loads((ROOT_DIRECTORY / "tests/known_issues/issues.toml").read_text("utf-8")).get("issue", [])
    for issue in issues:
        if missing_keys := {"id", "kind", "description", "workaround"} - issue.keys():
            sys.exit(f"issues.toml: issue {issue.get('id')} lacks the keys {sorted(missing_keys)}")
        if issue["kind"] not in HEADINGS_BY_KIND:
            sys.exit(f"issues.toml: {issue['id']} has kind {issue['kind']!r}, expected one of {list(HEADINGS_BY_KIND)}")
    earlier_sections = (ROOT_DIRECTORY / "README.md").read_text("utf-8").partition(f"\n{KNOWN_ISSUES_HEADING}\n")[0]
    lines = [earlier_sections, KNOWN_ISSUES_INTRODUCTION]
    for kind, heading in HEADINGS_BY_KIND.items():
        if rows := [format_issue_row(issue) for issue in issues if issue["kind"] == kind]:
            lines += ["", f"### {heading}", "", "| Id | What happens | How to avoid it |", "|---|---|---|", *rows]
    return lines


def read_title(entry_path: Path) -> str:
    """Returns the heading on the first line of a journal entry."""
    first_line = entry_path.read_text("utf-8").partition("\n")[0]
    if not first_line.startswith("# "):
        sys.exit(f"{entry_path}: the first line is {first_line!r}, expected '# Title'")
    return first_line.removeprefix("# ")


def get_sort_key(entry_path: Path) -> str:
    """Pads the numbers in the file name, so that C2 precedes C10."""
    return re.sub(r"\d+", lambda number: number[0].zfill(6), entry_path.stem)


def render_journal_index() -> list[str]:
    """Returns the lines of the journal's index."""
    lines = [JOURNAL_INTRODUCTION]
    for section in ("decisions", "bugs"):
        entry_paths = sorted(JOURNAL_DIRECTORY.glob(f"{section}/*.md"), key=get_sort_key)
        lines += ["", f"## {section.capitalize()}", ""]
        lines += [f"- [{read_title(path)}]({section}/{path.name})" for path in entry_paths]
    return lines


PAGES = {
    "known-issues": ("README.md", render_known_issues),
    "journal": ("journal/README.md", render_journal_index),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("page", nargs="?", choices=PAGES, default="known-issues", help="default: %(default)s")
    parser.add_argument("--check", action="store_true", help="write nothing, and exit with 1 if the page is outdated")
    options = parser.parse_args()
    relative_path, render_page = PAGES[options.page]
    page_path = ROOT_DIRECTORY / relative_path
    expected_text = "\n".join(render_page()) + "\n"
    if not options.check:
        page_path.write_text(expected_text, "utf-8")
    elif not page_path.exists() or page_path.read_text("utf-8") != expected_text:
        sys.exit(f"{relative_path} is outdated; run `python3 docs/generate.py {options.page}`")


if __name__ == "__main__":
    main()
