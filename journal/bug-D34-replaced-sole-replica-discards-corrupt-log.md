# D34: a sole replica discards its corrupt files while it is being replaced

**Found by** the tester of the core. With `--log-replicas=1`, a worker refused to start on a flipped bit. After `tidemark drain`, its next start renamed the
checkpoint to "recover from peers", and a repair of the bit no longer helped.

**Cause.** `has_peers` counted the empty successor.

**Fix.** While a sole member is replaced, neither it nor its successor has peers. The successor therefore also syncs its mark from the start (K2), which it did only
after a restart.

**Open.** While a log grows from one member to several, the first one counts the others before they have caught up. It cannot know more from a corrupt log.
Its files are then renamed to `*.corrupt`, and not deleted.

**Cost.** A successor with a corrupt log refuses to start, although its predecessor may still have the entries.

**Test.** `a_sole_member_keeps_its_corrupt_log_while_it_is_being_replaced`.
