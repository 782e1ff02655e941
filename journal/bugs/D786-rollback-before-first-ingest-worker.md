# D786: A rollback of the coordinators before the first ingest worker has joined drops acknowledged DDL

## How it was found

A test of the operator's tools reproduced this known limit on real processes.

## How it shows

A deployment of three coordinators and a frontend acknowledges a `REVOKE` and a `CREATE ROLE`. The coordinators return on copies from before those, the frontend on an empty directory, and the first ingest worker joins.
The role is missing and the privilege is back, without an error.

The rollback is detected if an ingest worker joined first, or if the frontend keeps its directory: the frontend exits and serves nothing.

## The cause

From reading the code. The set of witnesses is empty until an ingest worker registers, and `Witnesses::record_cut` (coordinator/src/witnesses.rs) then publishes every cut at once.

## The fix

No DDL runs without a witness. A frontend serves no SQL, and a restore does not start, until the first ingest worker has joined. The last ingest worker cannot be drained, also if it has no log.

**Cost.** Roles and schemas cannot be created before an ingest worker runs.

**Test.** `no_ddl_is_possible_without_a_witness` (fencing).
