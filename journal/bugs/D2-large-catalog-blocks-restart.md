# D2: above 128 MiB of metadata, no node registers after a restart

**Found by** the testers of guards; those of leads showed it with the stages of one view.

## How it showed

34 views with a constant of 4 MB, or one partitioned view of 2 KB whose stages took 210 MB, worked until a restart. Then
every node waited to register for ever, and without a frontend nothing could be dropped.

## Cause

The feed sends the metadata as one message, and closed a connection with more than 128 MiB queued at the next cut.
Nothing limited the catalog or the stages.

## Fix

- A subscriber's backlog no longer counts the message that synchronizes it, in the leader and in relays.
- The retained updates are limited to 32 MiB besides their number. 256 large ones could exceed the 1 GiB of a connection
  even with a small catalog; such a subscriber now gets a snapshot.
- The leader refuses DDL that would take the catalog above 128 MiB, with 54000 (`catalog/src/capacity.rs`). Operations that
  add nothing pass, so an oversized catalog can shrink. A restore may go to 768 MiB, because earlier backups can be larger.
- Stages are limited to 8 MiB for a view and 64 MiB in all. Larger stored ones are removed when they are decoded (see D1).

Measuring the catalog for each statement would make DDL linear in its size. The leader keeps an upper bound instead, and
measures once per term and when the bound reaches the limit. The frontend measures it for a transaction that has both DDL
and rows, because the coordinator refuses those without a reason.

## Cost

The new limits. One measurement of the catalog for each transaction with both DDL and rows. No change of format.

## Above 1 GiB

A catalog that 0efc66b let grow above 1 GiB still exceeded one frame. Cutting the encoded bytes into frames, the first idea, fails because a connection's
queue has the same limit, and it needs two more copies of the catalog. The items now travel in frames of 1 MiB before the rest of the snapshot, encoded
outside the hub's lock as the socket drains. The subscriber joins the broadcast afterwards, from the retained updates. A relay no longer forwards a snapshot:
its group asks for one at the next cut. `a_catalog_above_the_limit_of_a_frame_arrives_in_chunks` sends 1,056 MiB over a socket. No whole deployment of that
size was started. A coordinator's snapshot on disk is still one MessagePack value, of at most 4 GiB.

## Tests

- `disk_format`: `a_deployment_with_oversized_stages_and_catalog_starts_with_all_rows`. 0efc66b wrote its files: a catalog of
  136 MB, stages of 21 MB, and the entry of D1.
- `coordinator`: `concurrent_ddl_is_spread_over_commands_and_a_full_catalog_can_only_shrink`
- `client`: `a_subscriber_gets_a_snapshot_instead_of_many_large_updates`
