# D785: With `initialize = true` left in the configuration, coordinators that lose all disks serve an empty deployment

## How it was found

A test of the operator's tools reproduced this known limit on real processes.

## How it shows

The three coordinators lose their disks and restart with `--initialize`. A frontend with an empty directory, which deploy/kubernetes.yaml gives every new pod, joins them and is ready.
A read of a table with an acknowledged row gives 42P01, and `CREATE TABLE IF NOT EXISTS` of that name is acknowledged. The old workers keep running and fail `/readyz`, so the new table is placed on no worker.

Without the flag, the frontend serves nothing. With two lost disks and the flag, the row is intact.

## The cause

From reading the code. `decide_identity` (tidemark/src/node/identity/decision.rs) generates an identity from the coordinators' directories alone. The workers of the former deployment still dial those addresses, and are not asked.

## State

Open. It needs the loss or rollback of three disks, which is outside the fault model. No fix was tried. `tests/known_issues/initialize_starts_empty_deployment.py` is expected to fail.
