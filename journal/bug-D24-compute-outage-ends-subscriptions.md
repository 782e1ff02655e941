# D24: a long compute outage ends a subscription

**Open. Found by** reading, during the fix of D21.

**How it shows.** A view's only compute worker is down for longer than `--resume-history`. A subscriber that stays connected gets 72000, and
not the changes of the outage.

**Cause,** by reading. The subscription hold moves with the clock while the view is down, whereas the subscriber's position cannot.
`RetentionPolicy::list_holds` stops that hold only for the outage of an input's log.

**Tried.** Nothing yet. D21 rejected holding the position of each waiting subscriber, because an overloaded view would then never be rebuilt.

**Test.** An expected failure in `tests/known_issues`: `compute_outage_ends_subscription.py`.
