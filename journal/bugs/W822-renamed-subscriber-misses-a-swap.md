# W822: after a rename, a subscriber misses a swap of the new name

**Found by** a fuzzer that tested the fix of [W601](W601-renamed-subscription-misses-ddl.md). 86331099 has it too.

**How it showed.** The subscriber stayed on the old relation. Its resume under the swapped name was accepted, and retracted rows that it had never received.

**Cause.** Nothing recorded the names that a relation had after that of the statement.

**Fix.** They are recorded, and a rename of another relation to one of them ends the subscription with 72000. A resume from its last token under that name gets the difference.
Following the swap would need the statement's text under the new name, which the client may never use.

**Cost.** A subscription also ends after 256 renames of its relations.

**Test.** `a_subscriber_ends_at_a_swap_of_the_later_name_of_its_view`.
