# C210: two `regnamespace` constants are ambiguous when a view is planned again

**Found by** reading the fix of [C190](C190-upgrade-resolves-schema-constant-again.md) against `ALTER SCHEMA ... SWAP`. The refusal itself was not run.

**Cause.** The OIDs are recovered by counting the constants of the stored plan. With two names, both assignments have the same counts, and only an equal plan
breaks the tie. The first fix preferred the present OIDs, which is a wrong answer after a swap of the two schemas, so the tie now gives 0A000.

**State.** A view records these OIDs in its environment when it is created or upgraded, so no `ALTER` has to recover them. It stays open for the one upgrade from 86331099 or earlier, which stored only the plan.

**Expected failure.** `an_upgrade_fails_a_changed_view_with_constants_of_two_schemas` (sql) runs the refusal, on a catalog without the recorded OIDs.
