# D34: a sole replica discards its corrupt files while it is being replaced

**Found by** the tester of the core. With `--log-replicas=1`, a worker refused to start on a flipped bit. After `tidemark drain`, its next start renamed the
checkpoint to "recover from peers", and a repair of the bit no longer helped.

**Cause.** `has_peers` counted the empty successor.

**Fix.** While a sole member is replaced, neither it nor its successor has peers. The successor therefore also syncs its mark from the start (K2), which it did only
after a restart.

**A wrong guess.** This file listed an open part: while a log grows from one member to several, the first would count peers that have not caught up.
No log grows. `--log-replicas` applies only to a new log, and the only change of `LogDescriptor::replicas` besides their order, `replace_log_replica`, exchanges one member
for another, as it did in 0efc66b. So a target of several members has committed every entry on a majority of several. A future way to grow a log must revise `has_peers`.

**Cost.** A successor with a corrupt log refuses to start, although its predecessor may still have the entries.

**Test.** `a_sole_member_keeps_its_corrupt_log_while_it_is_being_replaced`.
