# W623: keys that are equal in UTF-8 become one row

**Found by** a test of the assumptions about PostgreSQL and TLS.

**How it showed.** Two codes of U+2252 in an `EUC_JP` key became one row, and deleting one deleted the other. Two overloads in a `regproc` key did the
same.

**Cause.** The connector assumed that the text of a key is unique.

**Fix.** A new key with a character that has several codes causes a snapshot, which counts equal keys upstream and stops the source if there are any.
Converting every code of every server encoding in PostgreSQL 15 gave 22 such characters in `EUC_JP`, and the whole first plane of `EUC_TW`. Four of
`EUC_JIS_2004` are also part of codes for two characters; those were not tested. A key with a `regproc` or `regoper` counts as no key.

**Cost.** A snapshot per batch with such a new key, which in `EUC_TW` is any that is not ASCII. Snapshots in these encodings scan the table twice. An
existing table with a `regproc` key stops, and must be added again.

**Test.** `keys_that_are_equal_only_in_utf8_stop_the_source` and `overloaded_functions_in_a_key_stay_distinct_rows` in
`crates/tidemark/tests/sources/encodings.rs`. They fail on 86331099.

**A misleading error.** After the upgrade, that table reported a changed primary key, and advised undoing the change upstream. It now names the `regproc` key, and the steps that help
(`a_key_that_an_earlier_release_has_accepted_is_refused_with_its_cause`).
