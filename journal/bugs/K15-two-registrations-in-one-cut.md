# K15: a worker in a crash loop registers twice within one cut

**Found by** the simulator: seeds 658 and 1032 at 0efc66b.

**How it showed.** A process sent its registration and was killed. Its successor registered before the next cut, got
`another process is registering as ...` and exited.

**Cause.** An incarnation is the metadata version of the registration, so one cut can register a node only once. The leader
handled pending requests in the order of their random identifiers and refused the second, which was the live process half of the time.

**Fix.** `Leader::submit_request` drops a pending registration when a later one with the same name arrives. The earlier process is
usually dead. If it is alive it repeats its request, and the ordinary rule for two processes of one node applies.

Deferring the second registration to the next cut was the first idea. It is wrong in the order of identifiers: the dead process
would then supersede the live one.

**Cost.** One pass over the pending requests per registration.

**Test.** `the_later_of_two_registrations_within_one_cut_succeeds` in `crates/coordinator/src/tests/mod.rs`.
