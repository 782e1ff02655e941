"""Checks a record against the promises, and checks that corrupted copies of it fail."""

import bisect
import itertools
from collections import Counter, defaultdict
from dataclasses import replace

from model import TABLES, TableModel


def check_outcomes(record, _models):
    for write in record.writes:
        timestamp = record.receipts.get(write.key)
        if write.outcome == "acknowledged" and (timestamp is None or write.timestamp not in (None, timestamp)):
            yield "durability", f"{write} has the receipt {timestamp}"
        if write.outcome == "refused" and timestamp is not None:
            yield "refusal", f"{write} committed at {timestamp}"


def build_floor_lookup(events):
    """Returns a function from a time to the highest timestamp of the (time, timestamp) `events` before it."""
    events = sorted(events)
    floors = [0, *itertools.accumulate((timestamp for _, timestamp in events), max)]
    return lambda time: floors[bisect.bisect_left(events, (time, 0))]


def check_order(record, _models):
    commits = [write for write in record.writes if write.outcome == "acknowledged" and write.key in record.receipts]
    upstream_commits = [write for write in commits if write.table == "feed" and write.kind != "replace"]
    local_commits = [write for write in commits if write.table != "feed" or write.kind == "replace"]
    reads = [read for read in record.reads if read.mode not in ("past", "restored")]
    get_upstream_floor = build_floor_lookup((write.end_time, record.receipts[write.key]) for write in upstream_commits)
    get_floor = build_floor_lookup(
        [(write.end_time, record.receipts[write.key]) for write in local_commits]
        + [(read.end_time, read.timestamp) for read in reads]
    )
    for writes, get_write_floor in ((local_commits, get_floor), (upstream_commits, get_upstream_floor)):
        for write in writes:
            if record.receipts[write.key] < get_write_floor(write.start_time):
                yield "commit order", f"{write} committed before {get_write_floor(write.start_time)}"
    for read in reads:
        floors = {
            "session order": read.floor,
            "strict order": get_floor(read.start_time) if read.mode != "stale" else 0,
            "recency": get_upstream_floor(read.start_time) if read.mode == "recent" else 0,
        }
        for promise, floor in floors.items():
            if read.timestamp < floor:
                yield promise, f"a {read.mode} read at {read.timestamp} precedes {floor}"


def format_difference(observed, expected):
    return f"unexpected {list((observed - expected).items())[:2]}, missing {list((expected - observed).items())[:2]}"


def check_reads(record, models):
    for read in record.reads:
        for table, relation, block, rows in read.results:
            expected = models[table].compute_rows(relation, read.timestamp, block)
            if Counter(rows) != expected:
                label = f"{read.mode} read of {table} {relation}, block {block}, at {read.timestamp}"
                yield "recomputation", f"{label}: {format_difference(Counter(rows), expected)}"


def check_subscription(subscription, model):
    label = f"{subscription.table} {subscription.relation} from {subscription.start_timestamp}"
    changes, upper = defaultdict(list), subscription.start_timestamp
    for progress, batch in subscription.batches:
        timestamps = [upper, *(change[0] for change in batch)]
        if timestamps != sorted(timestamps) or progress < timestamps[-1] + bool(batch):
            yield "progress", f"{label}: changes at {sorted(set(timestamps[1:]))} between {upper} and {progress}"
        upper = progress
        for timestamp, diff, row in batch:
            changes[timestamp].append((row, diff))
    rows, start = Counter(), subscription.start_timestamp
    for timestamp in sorted({time for time in [start, *model.timestamps] if start <= time < upper} | set(changes)):
        for row, diff in changes[timestamp]:
            rows[row] += diff
            if not rows[row]:
                del rows[row]
        expected = model.compute_rows(subscription.relation, timestamp)
        if rows.items() != expected.items():
            yield "exactly once", f"{label}, at {timestamp}: {format_difference(rows, expected)}"
            return


def check_subscriptions(record, models):
    for subscription in record.subscriptions:
        yield from check_subscription(subscription, models[subscription.table])


def check_observations(record, _models):
    for promise, label, observed, expected in record.observations:
        if observed != expected:
            yield promise, f"{label}: observed {observed}, expected {expected}"


def find_violations(record):
    """Returns pairs of a promise and a description."""
    models = {table: TableModel(table, record) for table in TABLES}
    checks = (check_outcomes, check_order, check_reads, check_subscriptions, check_observations)
    return [violation for check in checks for violation in check(record, models)]


def generate_corruptions(record):
    """Yields a promise, and a part of `record` with one change that breaks it."""
    base = replace(record, reads=[], subscriptions=[], observations=[])
    write = [write for write in record.writes if write.timestamp][-1]
    yield "durability", replace(base, receipts={key: time for key, time in record.receipts.items() if key != write.key})
    yield "refusal", replace(base, writes=[replace(write, outcome="refused")])
    yield "commit order", replace(base, receipts=record.receipts | {write.key: 1})
    for promise, mode in (
        ("strict order", "strict"),
        ("session order", "stale"),
        ("recency", "recent"),
        ("recomputation", "restored"),
    ):
        reads = [replace(read, timestamp=1) for read in record.reads if read.mode == mode]
        yield promise, replace(base, reads=reads[-1:])
    subscription = max(record.subscriptions, key=lambda subscription: len(subscription.batches))
    index = [index for index, (_, batch) in enumerate(subscription.batches) if batch][1]
    progress, batch = subscription.batches[index]
    for promise, last_batch in (
        ("exactly once", (progress, [])),
        ("exactly once", (progress, batch + batch[-1:])),
        ("progress", (batch[-1][0], batch)),
    ):
        batches = [*subscription.batches[:index], last_batch]
        yield promise, replace(base, subscriptions=[replace(subscription, batches=batches)])


def find_undetected_corruptions(record):
    return [promise for promise, copy in generate_corruptions(record) if promise not in dict(find_violations(copy))]
