# History on disk, and retained views

## Problem

A view of 100 rows with 400 days of `RETAIN HISTORY` pinned the history of its input, because a rebuild replayed it from there. All of it
was in memory, so writes failed with 53200 after 9.6 M updates. Backups had no history. This replaces [the throttle](history-budget.md).

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where a view's changes are durable | Files on the three replicas of log 0, which pull them every 5 s | The compute workers' disks: a view may have one replica, and it moves. A hidden table in a log: its checkpoints would rewrite 400 days, so it needs files and their repair anyway, plus exactly-once writes. |
| How an old time is read | A snapshot plus the later changes | Undoing from the present, which was my first design. See below. |
| When a new snapshot is due | After twice its size in changes | A net difference per file speeds up undoing, but does not survive a gap. |
| Protection against a build that evaluates a view differently | A snapshot whenever the source process changes | A multiset hash at each seam detects the difference, but can then only refuse all older history. |
| How a rebuilt view gets its history | It asks an archiver per read | A download costs the whole history per rebuild or move. |
| Repair, following and backup | One procedure: find the first missing time, ask who has it, copy one file | Copying a peer's files verbatim mixes the chains of two sources. |
| Retained changes in memory | Kept while the budget has room | Disk only is simpler, but makes reads slower that work today. |
| A full disk | No new file; nothing is deleted | A quota that follows the free space lets a stray temporary file erase 400 days on all copies of one machine. |
| A full quota | Spilled changes go first, then the oldest part of the largest archive | Throttling is ruled out. The oldest of all would let one busy view erase every small one. |

Undoing needs every change between the read and the present. One outage that exceeds the quota would have made all 400 days before it
unreadable, and a restore would have had to hide its own bulk load. With snapshots, both are an ordinary gap. The price is that a lookup by key
in a large archived view reads up to three times the view, where undoing would read only recent changes. Tables choose the cheaper way.

## Mistakes on the way

- The `archive` hold first ended at the retention's since. A snapshot of the oldest time that takes a while to copy would then never get
  its successors, and be copied for ever. The hold may now trail by ten minutes.
- A table that was registered before its creating cut answered "empty" for earlier times. That was harmless until a restore put rows there.
- A failed spill revoked holds at once. In the simulator, 5 of the first 40 seeds lost retained history that way, with 64 KiB of budget and a nearly
  full disk. A full disk now gets the allowance of a slow one.
- History that no file had room for went into the checkpoints instead. Those raised the logs' reserve, and the simulator's seed 27 stopped writes after all.
  A checkpoint's history now gets half of the spare space.
- A replay put its changes into memory between a spill of later ones and the compaction that followed it, which freed both. The simulator and the checker's seed 112 found
  the gap. Replays now always write a file. Ten kills of a worker with a budget of 1 kB left one gap before and none after.
- A generation that hydrated just before `RETAIN HISTORY` was set never replayed, and its predecessor took the earlier times with it.
- The reserve for the logs was a fixed 256 MiB, so a small disk archived nothing, and a drain would have waited for archives that did not exist.

## Measurement

`benchmarks/retained_history.py`, a development build with default flags, one run on 32 cores at a load average of about 100. The input has
100,000 rows of about 115 bytes, and each statement upserts 5,000.

| Input changes | Archive, per copy | Largest ingest worker, resident |
|--:|--:|--:|
| 10 M | 1.9 MB | 0.93 GB |
| 50 M | 10.3 MB | 0.97 GB |
| 100 M | 19.4 MB | 1.6 GB |

No write failed. The memory includes the last 10 s of the input, and the rate rose towards the end as the machine's load fell; I did not separate
the two. All 100 recorded timestamps gave the right rows after the writes, after a restart of everything with one empty disk, and after a
restore. The median read took 86 ms by undoing in memory, and 23 and 25 ms from the archive.

In an archived view of 1 M rows, two lookups by key took 114 and 102 ms and `count(*)` 2.3 s, under the same conditions. Snapshots sorted by key would fix the lookups.
