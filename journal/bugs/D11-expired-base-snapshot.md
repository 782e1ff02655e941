# D11: a drain or a restore succeeds and has lost retained history

## How it showed

The tester of the operator's tools found it with 80 ms between nodes and relations older than their retention. After three drains, 4 of 4 views gave
72000 within the retention. A restore lost the history of 12 to 20 of 24 tables.

## Cause

A copy starts with a snapshot at the since, which moves with the clock. The expiry of each second kept a snapshot below the since only if its changes
reached the since, so it deleted one whose changes were still on their way. The copier went on with a later snapshot and returned success, and
`is_complete` meant no more than that.

## Fix

- An archive keeps the latest snapshot through the since with all later changes, and all changes while it has no such snapshot. The quota has its own rule.
- `is_complete` is derived from the files: a worker lists the intervals of the other copies, copies, and then checks that its own contain them. The loss of a
  file clears it, and so does the return of a peer that was down at every comparison.
- An expired interval before a gap no longer counts in `since` and `gap_count`.
- The oldest retained time is requested from an archive before a view's replica, which may compact it between two requests.

## What else was considered

Keeping only the snapshot is not enough. A restore uploads eight files at once, so small changes can arrive before their large snapshot, and were deleted too.
Listing the peers' intervals after the copy would need a tolerance for what they have added meanwhile; listing them before needs none.

## Cost

One request per archive and peer every 30 s (`ListIntervals`, protocol version 3). The segment before a gap stays on disk until the gap has expired.

## Test

`expiry_during_an_upload_in_any_order_keeps_every_retained_time` in `dataplane/src/history/file_set.rs`.

## A regression: extra snapshots of a new view

A tester of the fix found it. A copy that had started from a peer's archive took the view's replica for another build, and wrote a second snapshot. A backup
of an unchanged view doubled. The preference for archives stays; the comparison of contents in [D13](D13-archive-grows-without-changes.md) removes the snapshot.
