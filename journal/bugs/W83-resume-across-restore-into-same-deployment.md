# W83: a resume continues on the history that a restore has brought

**Found by** the tester of the operator's tools. A reporting deployment was emptied with `DROP TABLE` and restored again. A subscriber resumed with `DEPLOYMENT`, and
received the retraction of a row that it never had.

**Cause.** The target keeps its identity, and the restored history covers times for which it had served other rows.

**Fix.** If a relation had existed before a restore, a resume from a time before that restore's end gives 72000. The evidence is the offset of item identifiers.
A later backup inherits it, so its restore refuses such resumes too, although it need not. A restore into an unused deployment still accepts them.

**Cost.** A reader of such restored history that loses its connection needs a new snapshot, which it can take `AS OF` its position.
A restore by 0efc66b stored no end, so it is not covered (W7).

**Test.** `a_position_of_the_target_does_not_continue_on_the_restored_history`.
