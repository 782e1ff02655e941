# D785: With `initialize = true` left in the configuration, coordinators that lose all disks serve an empty deployment

## How it was found

A test of the operator's tools reproduced this known limit on real processes.

## How it shows

The three coordinators lose their disks and restart with `--initialize`. A frontend with an empty directory, which deploy/kubernetes.yaml gives every new pod, joins them and is ready.
A read of a table with an acknowledged row gives 42P01, and `CREATE TABLE IF NOT EXISTS` of that name is acknowledged. The old workers keep running and fail `/readyz`, so the new table is placed on no worker.

Without the flag, the frontend serves nothing. With two lost disks and the flag, the row is intact.

## The cause

From reading the code. `decide_identity` (tidemark/src/node/identity/decision.rs) generates an identity from the coordinators' directories alone. The workers of the former deployment still dial those addresses, and are not asked.

## The fix

A frontend serves no SQL, and no backup or restore starts, until the deployment has a [witness](../decisions/witness-quorum.md). The first one is an ingest worker, and a worker with the
identity of the former deployment refuses to join. So the empty deployment answers nothing. The frontend's log and `/readyz` say that it waits for the first ingest worker.
The same rule fixes [D786](D786-rollback-before-first-ingest-worker.md).

**Rejected.** Coordinators that listen for the former workers before they generate an identity: every first start would wait, and a worker that is down objects to nothing.
Refusing `--initialize` on a used directory: it stops the restarts of working deployments, and not one that has never restarted.

**Cost.** A deployment without an ingest worker serves no SQL.

**What no check can detect.** If an ingest worker starts on an empty directory too, it and the coordinators have the disks and the flags of a first start, which must be served
while other nodes are down. That takes the flag and the loss of four disks.

**Test.** `no_frontend_serves_the_empty_deployment_of_coordinators_that_initialize_again` (fencing).
