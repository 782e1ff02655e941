# D6: resent DDL runs twice

**Found by** the tester of the logs (`ddl_executes_twice`).

**How it showed.** The response to `DROP TABLE t` was lost, and 4,500 `GRANT` statements ran before the frontend sent it again. The copy was
refused, the frontend bound the name again, and dropped the next table `t` with its rows.

**Cause.** The coordinators kept the last 4,096 results, and took a request whose result they had discarded for a new one.

**Fix.** A request names a time `created_at` that precedes its first copy. The state records `forgotten_through`, the time of the last
discarded result. A request without a result that was created before that time is never applied, and gets `Expired { is_forgotten: true }`.
Its sender reports 40003 if it had sent an earlier copy, and otherwise starts another attempt. Results are kept for 60 s of running time, up to
65,536, so that a retry normally learns the real result.

Keeping results by age alone, and refusing requests while the table is full, was the other option. It would let a flood of DDL block
registrations, and its safety would rest on the sender's timeout instead of on the state.

**Cost.** One optional field in the coordinators' snapshot, and up to a few megabytes of results. A lookup scans only the results after
`created_at`.

**Test.** `a_request_applies_once_after_any_number_of_others` in `crates/coordinator/src/tests/requests.rs`.
