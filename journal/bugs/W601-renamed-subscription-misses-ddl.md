# W601: after a rename, a subscription ignores all later DDL on its relation

**Found by** the tests of schema changes and the recorded load, independently.

**How it showed.** After `ALTER VIEW ... RENAME`, a replacement of the view never reached its subscriber, which kept receiving rows that the view now hid.
A lost key, a dropped `NOT NULL` and a wider type were missed too.

**Cause.** A subscription skips each catalog in which the read set of its last comparison still holds. It also stored the read set of a statement that no longer
bound. That one ends at the error, so it says only that the name is undefined, and holds in every later catalog.

**Fix.** Only the read set of a valid statement lets it skip. An invalid statement is bound in a copy of the later catalog in which its relations and
columns have their former names, unless something else has taken them. All existing comparisons then apply, so a later replacement arrives as a difference.

Ending the subscription with 72000 at any later change was the simpler option, and the manual allowed it. It would have ended subscribers for
`SET NOT NULL` on a column that they do not read, and needed its own rules for added columns.

**Cost.** A subscriber whose statement is invalid binds it up to five times for every DDL commit, instead of once for the rename.

**Tests.** `a_renamed_view_delivers_its_later_replacement` and `after_random_ddl_a_subscriber_equals_its_query_or_has_ended` in `crates/tidemark/tests/live_changes/subscriber_plans.rs`.
