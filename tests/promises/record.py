"""What the clients sent and received. Times are seconds of the recorder's monotonic clock."""

from collections import Counter
from dataclasses import dataclass, field


@dataclass
class Write:
    table: str
    # Unique, and increasing for each writer. It is also the written amount, increment or factor.
    sequence: int
    kind: str
    blocks: range
    start_time: float
    end_time: float = float("inf")
    # `acknowledged`, `refused` or `unknown`.
    outcome: str = "unknown"
    # The value of `last_commit_timestamp`, if the client got it.
    timestamp: int | None = None

    @property
    def key(self):
        return self.table, self.sequence


@dataclass
class Read:
    # `strict`, `recent` for `real_time_recency`, `stale`, `past` for `AS OF`, or `restored`.
    mode: str
    start_time: float
    end_time: float
    timestamp: int
    # Tuples of table, relation, block or None, and rows.
    results: list
    # The highest timestamp that this client had received before.
    floor: int = 0


@dataclass
class Subscription:
    """One snapshot and all resumes after it."""

    table: str
    relation: str
    start_timestamp: int = 0
    # Pairs of a progress timestamp and the (timestamp, diff, row) tuples that preceded it.
    batches: list = field(default_factory=list)


@dataclass
class Record:
    writes: list = field(default_factory=list)
    reads: list = field(default_factory=list)
    subscriptions: list = field(default_factory=list)
    # The commit timestamp for the key of each committed write, from retained history.
    receipts: dict = field(default_factory=dict)
    # Tuples of promise, label, observed value and expected value.
    observations: list = field(default_factory=list)
    counts: Counter = field(default_factory=Counter)
