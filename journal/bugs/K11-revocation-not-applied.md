# K11: a privilege is used after an acknowledged `REVOKE`

**Found** as a documented exception, and shown by the tester of the open leads (`k11_revocation_not_applied.py`).

**Symptom.** An open transaction on a frontend with a late feed read a table after the `REVOKE`. A subscription delivered the changes of an
interval without its privilege, if the privilege returned before the next fetch.

**Cause.** Both used whatever catalog the frontend had at that moment.

**Fix.** Each later request of an open transaction asks the oracle first, unless its role is `postgres`, which cannot lose a privilege. The
catalog records each role's last grant and last revocation. A subscription that has skipped a version ends with 42501 if both have happened to
roles whose privileges it or the owner of a view uses, because only then can its access have been interrupted.

**Rejected.** A task per subscription that checks every version still misses versions when its frontend stalls or reconnects. A list of
recent catalogs has the same gap, and costs memory.

**Cost.** One oracle round per request inside a transaction, which therefore waits while the coordinators have no majority. A new field in the stored
catalog and in the protocol.

**Tests.** `revocation::a_frontend_with_a_late_feed_uses_no_revoked_privilege` and
`a_subscription_delivers_no_change_from_an_interval_without_its_privilege` in `access`.

## A regression that a tester of the fix found

`unrelated_grants_end_subscription.py`: the records had no object, so a migration of another table ended cursors with 42501. The catalog
now records the last revocation for each role and object instead. A subscription that has skipped a version removes all later revocations from
the catalog that it checked last, and continues if the remaining grants suffice.

**Left.** If its only grant is exchanged for another one between two fetches, it ends with 42501 even if the new grant came first.

**Test.** `revocation::a_subscription_survives_privilege_changes_that_leave_its_access`.
