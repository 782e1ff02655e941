"""The schema of the workload, and the recomputation of each relation from the committed writes.

A table consists of blocks of rows with one amount. A write changes whole blocks, and each block has one writer, so the
writers' sequence numbers and the commit timestamps determine the table at every timestamp.
"""

import bisect
import hashlib
from collections import Counter

# `feed` follows PostgreSQL, and `stock` is written directly.
TABLES = ("feed", "stock")
BLOCK_ROW_COUNT = 500
BLOCK_COUNT = 160
HOT_BLOCK_COUNT = 8
WEIGHT_SUM = sum(range(BLOCK_ROW_COUNT))
COSTLY_JOIN_ROW_COUNT = 100
SHARED_VIEWS = [f"shared_{index}" for index in range(4)]
COSTLY_VIEWS = [f"costly_{index}" for index in range(4)]
REPLACED_VIEWS = ["factor", "replaced", "joined"]
VIEWS = [*REPLACED_VIEWS, "dependent", "projected", *SHARED_VIEWS, *COSTLY_VIEWS]
COLUMNS = "(id bigint PRIMARY KEY, block int, slot int, amount bigint, padding text)"


def format_row_query(blocks, amount):
    return (
        f"SELECT n AS id, n / {BLOCK_ROW_COUNT} AS block, n % {BLOCK_ROW_COUNT} AS slot, {amount} AS amount, "
        "repeat(md5(n::text), 5) AS padding "
        f"FROM generate_series({blocks.start * BLOCK_ROW_COUNT}, {blocks.stop * BLOCK_ROW_COUNT - 1}) AS n"
    )


def format_block_filter(blocks):
    return f"id >= {blocks.start * BLOCK_ROW_COUNT} AND id < {blocks.stop * BLOCK_ROW_COUNT}"


def format_view_definition(table, view, factor=1):
    kind, _, index = view.partition("_")
    join = f"FROM {table} JOIN weights USING (slot) GROUP BY block"
    group = "SELECT block, count(*) AS row_count"
    query = {
        "factor": f"SELECT {factor} + slot AS factor FROM weights WHERE slot = 0",
        "replaced": f"{group}, sum(amount * {factor}) AS total FROM {table} GROUP BY block",
        "joined": f"{group}, sum(amount * weight * {factor}) AS total {join}",
        "dependent": f"SELECT block % 7 AS block, sum(total) AS total FROM {table}_replaced GROUP BY 1",
        "projected": f"SELECT block, padding, amount, id FROM {table} WHERE slot = 3",
        "shared": f"{group}, sum(amount * weight + {index}) AS total {join}",
        "costly": f"{group}, sum(amount + weight) AS total FROM {table} t JOIN weights w ON t.slot + w.slot >= -{index}"
        f" WHERE block < {HOT_BLOCK_COUNT} AND w.slot < {COSTLY_JOIN_ROW_COUNT} GROUP BY block",
    }[kind]
    options = "WITH (RETAIN HISTORY FOR '1h')" if kind in ("factor", "dependent") else ""
    return f"CREATE OR REPLACE MATERIALIZED VIEW {table}_{view} {options} AS {query}"


def format_relation(table, relation):
    """Returns a view's name, or the subquery for `rows` and `blocks`, which read the table itself."""
    return {
        "rows": f"(SELECT block, padding, amount, id FROM {table} WHERE slot = 3)",
        "blocks": f"(SELECT block, count(*), sum(amount) FROM {table} GROUP BY block)",
    }.get(relation, f"{table}_{relation}")


def compute_block_row(relation, block, amount, factor):
    kind, _, index = relation.partition("_")
    if kind in ("rows", "projected"):
        key = block * BLOCK_ROW_COUNT + 3
        return block, hashlib.md5(str(key).encode()).hexdigest() * 5, amount, key
    if kind == "costly":
        row_count = BLOCK_ROW_COUNT * COSTLY_JOIN_ROW_COUNT
        return block, row_count, row_count * amount + BLOCK_ROW_COUNT * sum(range(COSTLY_JOIN_ROW_COUNT))
    if kind == "shared":
        return block, BLOCK_ROW_COUNT, amount * WEIGHT_SUM + int(index) * BLOCK_ROW_COUNT
    multiplier = {"blocks": BLOCK_ROW_COUNT, "replaced": BLOCK_ROW_COUNT * factor, "joined": WEIGHT_SUM * factor}[kind]
    return block, BLOCK_ROW_COUNT, amount * multiplier


class TableModel:
    """The amounts of one table's blocks and the factor of its replaced views, at every timestamp."""

    def __init__(self, table, record):
        amounts, factor = dict.fromkeys(range(BLOCK_COUNT), 1), 1
        self.timestamps, self.states = [0], [(amounts, factor)]
        commits = [write for write in record.writes if write.table == table and write.key in record.receipts]
        for write in sorted(commits, key=lambda write: (record.receipts[write.key], write.key)):
            amounts = dict(amounts)
            if write.kind == "replace":
                factor = write.sequence
            for block in write.blocks:
                if write.kind == "delete":
                    amounts.pop(block, None)
                elif write.kind != "update":
                    amounts[block] = write.sequence
                elif block in amounts:
                    amounts[block] += write.sequence
            self.timestamps.append(record.receipts[write.key])
            self.states.append((amounts, factor))

    def compute_rows(self, relation, timestamp, block=None):
        """Returns the multiset of text rows of `relation` at `timestamp`, of one `block` or of all."""
        amounts, factor = self.states[bisect.bisect_right(self.timestamps, timestamp) - 1]
        if relation == "dependent":
            totals = Counter()
            for key, amount in amounts.items():
                totals[key % 7] += amount * BLOCK_ROW_COUNT * factor
            rows = [row for row in totals.items() if block in (None, row[0])]
        else:
            keys = amounts.keys() if block is None else amounts.keys() & {block}
            keys = [key for key in keys if key < HOT_BLOCK_COUNT or relation not in COSTLY_VIEWS]
            rows = [compute_block_row(relation, key, amounts[key], factor) for key in keys]
        return Counter(tuple(map(str, row)) for row in rows)
