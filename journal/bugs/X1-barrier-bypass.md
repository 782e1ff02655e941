# X1: a role reads the rows that a barrier view hides

**Found by** the independent tester of guards (`security_barrier_bypass.py`).

**How it showed.** A predicate with `json ->>` was evaluated below the view's semi-join. Whether it failed gave one bit of a hidden row.

**Cause.** The list of functions that cannot fail went by name. The `json` overloads of `->` and `->>` parse their text, and `lower`
and `upper` checked the size of their result.

**Fix.** The two operators are total only for `jsonb`, which keyed reads of lagging views need. `lower` and `upper` keep the number of
characters, so their check was not needed; removing it keeps `WHERE lower(name) = $1` below joins. For arrays, records and their casts
to text, see C1.

My first test joined the access list, and passed on the old build: only `IN` puts the predicate below the check.

**Cost.** A definition with `json ->>` now counts as fallible, so a keyed read of it waits while it lags and has over 1 MiB of input.

**Tests.** `a_json_operator_of_the_reader_sees_no_hidden_row` (access). `crates/expr/tests/total_functions.rs` applies every overload and
cast that is classed as total to all combinations of sample values.
