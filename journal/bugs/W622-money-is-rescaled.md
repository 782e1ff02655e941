# W622: a source divides money by 100

**Found by** a test that followed the public bug reports of similar systems.

**How it showed.** 1,500 yen arrived as `$15.00`.

**Cause.** The connections set `lc_monetary = C`. `money` stores an integer whose scale is that setting's.

**Fix.** They keep the upstream's setting. It is part of the column's type version, so a change causes a snapshot.

**Cost.** The text of existing `money` columns changes to the upstream's format with the snapshot of the upgrade.

**Test.** `money_has_the_currency_of_the_upstream` in `crates/tidemark/tests/sources/encodings.rs`. It fails on 86331099.
