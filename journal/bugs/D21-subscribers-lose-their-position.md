# D21: a subscriber cannot resume from a recent progress row

## How it showed

The testers of streams, stress, leads and losses found five ways to 72000 within the promised time. Simulator seed 1256 showed the fourth.

| Trigger | Cause | Fix |
|---|---|---|
| The frontend dies in the first 100 ms | Progress rows preceded the report of the hold. | The leader acknowledges a stored subscription with a `Subscriber` hold, and a subscription with `PROGRESS` waits for a recent one. |
| A subscription from before a repartitioning | A new generation started a late replay only for an `archive` hold. | It does so for every promised hold. |
| A busy worker restarts | The replay started 60 s back, was slower than the clock, and served nothing before its end. | Refused readers leave their times at the replica, and those are replayed first. Files are readable as soon as they are written. An overtaken replay jumps to the middle of what remains. |
| A long `--default-history`, or a deployment's first 10 s | A hold within the default history did not extend to inputs, so an inner view did not replay. | Every hold that causes a replay extends. |
| The end of a log's outage | The hold moved with the clock while the position could not. | The hold stops with the table's upper until 60 s after the outage. The coordinators store it, so it survives a failover. |

## What else was considered

- The mere presence of the `subscription` hold is no acknowledgment: it may be about to expire, or be known to the leader alone.
- Holding every collection after a frontend's failure needs no wait, but makes each crash cost memory and replays everywhere.
- Replaying backward in segments of doubling length needs several snapshots also when nobody waits.
- Counting a log's outage as skipped time would stop the expiry of all history, also that of unrelated logs.
- Holding the position of each waiting subscriber would keep an overloaded view from ever being rebuilt.

## Cost

The first row of a subscription with `PROGRESS` comes up to about 0.3 s later if the collection had no subscriber in the last second, and waits while a new leader
does not know all holds. A replay that yields to a reader takes another snapshot. The coordinators' state and commands have a new optional field, and `HoldKind` a new variant.

## Tests

In `tidemark/tests/history`: `the_leader_has_the_hold_before_a_subscriber_has_a_position`,
`a_subscription_from_before_a_repartitioning_resumes_after_the_old_generation_has_left` and `a_subscriber_does_not_wait_for_the_replay_of_earlier_times`.
In `timeline/tests/retention.rs`: `a_subscription_is_acknowledged_only_if_it_is_stored_and_was_reported_recently`,
`a_subscription_within_the_default_history_extends_to_the_inputs` and `a_subscription_hold_stops_with_the_log_of_an_input_also_under_a_new_leader`.

## A regression that a tester of the fix found

Stalls of a log that were less than `--resume-history` apart merged into one outage, so the hold stayed at the first for good. Each outage now
expires by itself. One continues only while the upper has not passed its last time, which also covers a change of leader.
Test: `recurring_outages_of_a_log_do_not_keep_the_subscription_hold_of_the_first` (timeline).
