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

**Cost.** One oracle round per request inside a transaction, which therefore waits while the coordinators have no majority. A subscription
that is not being fetched can end after a revocation and a grant that did not concern its relations; it can be resumed. A new field in the stored
catalog and in the protocol.

**Tests.** `revocation::a_frontend_with_a_late_feed_uses_no_revoked_privilege` and
`a_subscription_delivers_no_change_from_an_interval_without_its_privilege` in `access`.
