# W28: a damaged `manifest.json` passes verification

**Found by** the independent tester of the operator's tools (`damaged_manifest_is_accepted.py`).

**How it showed.** One flipped bit in the timestamp passed `--verify-only`, and the restore moved the timeline to the year 2280.

**Cause.** The manifest had the checksums of all other files, but none of its own.

**Fix.** It is written with the checksum of [C8](C8-corrupt-lineage-file.md). Backups of released builds have none and stay
unchecked: their timestamp is in no other file, and a limit relative to the clock would refuse valid backups of a timeline that is ahead.

**Cost.** One field, which the released build ignores.

**Test.** `a_restore_refuses_a_damaged_backup_and_a_used_deployment` (operations).

## Manifests without a checksum

The objection above holds only for a limit without an override. For formats 1 and 2, `restore` now refuses a timestamp that is more than 10 minutes ahead of both the clock and the catalog's last creation,
unless `--min-timestamp` names it. It also refuses one that precedes a creation in the catalog, which has a checksum. A flip that passes both moves the timeline by at most 10 minutes.

**Cost.** The restore of such a backup from a timeline that was ahead needs that flag.

**Test.** `a_damaged_timestamp_in_a_manifest_without_a_checksum_is_refused` (disk_format).
