# C13: work that is not charged ignores timeouts

**Found by** the independent testers of SQL and guards (`uncharged_numeric_work.py`, `window_keys_ignore_timeout.py`).

**How it showed.** A cancelled `SELECT` of `round(weight, -131000)` kept the network thread of every replica of a log busy for 34 s.
Planning a window with 200,000 keys took 33 s with a timeout of 1 s.

**Cause.** A call was charged for its arguments only, so 15,000 calls of 2 ms fitted into the quota of 0.25 ms. The keys of a window
had no limit, and the search that orders windows charged nothing.

**Fix.** Powers of ten and conversions of big integers are charged by their digits before they start. Texts, arrays, documents and
parsed values are charged by their size. A stream applies its quota to casts and constructors too; it had one only for functions.
A window has at most 1,600 keys, and the search is charged.

Output for a client charges without waiting or unwinding, because it is in the middle of a message.

**Cost.** Statements with large results move to the pool sooner.

**Tests.** `a_call_with_small_arguments_is_charged_for_what_it_builds` (`crates/expr/src/cost.rs`),
`the_keys_of_a_window_are_limited` (resource_limits).
