# X12: an index belongs to its creator

**Found by** the third tester of the clients (`index_belongs_to_its_creator.py`).

**How it showed.** A former member of the table's owning role could drop its indexes. The owner could not, and `DROP ROLE` of the member
gave 2BP01.

**Cause.** Every new item got the session's role as its owner.

**Fix.** An index is stored with the owner of its relation, and the check of ownership reads that relation, which also covers stored
indexes.

**Cost.** An index of an earlier release still prevents `DROP ROLE` of its creator until it is created again. Changing that in `apply` would
change how committed entries replay.

**Test.** `an_index_belongs_to_the_owner_of_its_table` (access).
