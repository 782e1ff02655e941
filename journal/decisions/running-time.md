# Durations on a timeline that can stop

Three faults had one cause: a difference of timestamps was taken for a duration.

| Fault | Assumption | Now |
|---|---|---|
| `bounded staleness 2s` missed a write that was 15 s old | The oracle's timestamp is the present | Each frontend keeps its past oracle rounds with their local start times. A round that started at `s` and returned `v` proves that every write after `v` is younger than `s`. |
| Two paused coordinators erased 8 s of retention | Time is skipped only when the wall clock jumps ahead of the monotonic clock | Any cut that is a second late is skipped time, and so is the time without a frontend or without an ingest worker. |
| A restart revoked retained history above the budget | Workers computed `published - retention` themselves | The coordinator computes it once and sends the sinces. Workers have no durations of history. |

## Options for the staleness bound

| Option | Verdict |
|---|---|
| Compare with the frontend's wall clock | Wrong under skew: after a forward jump of an hour, the timeline is an hour ahead for good. |
| Add the time since the published timestamp last moved | Wrong if a leader with a slow clock takes over, because the timeline then resumes where it stopped. |
| Use the arrival times of publications | A delayed message makes an old value look young. |
| **Use the start times of oracle rounds** | Needs only the local clock's rate. It costs ten rounds per second and frontend, and a new frontend can prove nothing about the time before its start. |

Merging consecutive skipped cuts into one interval exposed a second fault in `subtract_duration`: it ignored an interval that ends after the
published timestamp, which the newest one then always does. The old limit of 256 intervals also dropped the oldest, which erased history; the two
closest merge now.

## Deleted rows that holds keep

A deleted row that a snapshot sees keeps its entry (80 bytes and its row buffer), a hash bucket and an item in each ordered index. Only the packed
version was counted, about a quarter of that for narrow rows with two indexes. All of it is counted now. Pages are still not returned to the system.
