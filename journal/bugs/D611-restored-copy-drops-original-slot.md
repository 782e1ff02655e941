# D611: a restored copy drops the slot of its original

**Found by** a test of sources, and one of recovery.

**How it showed.** `REFRESH` or `DROP SOURCE` after a failed `RESUME` dropped the original's slot. With a backup from the first snapshot, `RESUME`
alone did.

**Cause.** `Resume` cleared `is_restored` before the takeover had succeeded. The connector dropped earlier slots, and ended the slot's session, before
any check.

**Fix.** `RESUME` uses the new operation `Restart`, which keeps the flag. The first committed batch clears it. Until then the connector drops nothing,
and it leaves a session alone that has confirmed more than its offset. Without an offset, `RESUME` is a `REFRESH`. The reverse case had the same
mistake: after a successful takeover, `DROP SOURCE` on the original dropped the copy's slot. A source that finds its slot active and past its offset
now gives it up.

**Cost.** A slot that a foreign client has advanced and still uses is left to the operator. An original that finds the slot advanced while the copy is
disconnected still takes it for its own.

**Test.** `a_failed_takeover_leaves_the_slot_and_the_session_of_the_original`, `a_copy_without_an_offset_takes_its_own_slot` and
`a_takeover_moves_the_right_to_drop_the_slot` in `crates/tidemark/tests/sources/ownership.rs`. They fail on 86331099.
