# K8: the upgrade from format 1 guesses a view's time zone

**Fixed as far as the stored data allow. Found by** the design of journal/decisions/stored-definitions.md.

**Symptom.** A view of format 1 can change its rows after the upgrade. The upgrade also accepts a directory of another deployment with
equal names and addresses.

**Cause.** Format 1 stored neither the zone in which a view was created nor an identity of the deployment.

**Fix.** A plan with a call has its zone. For one without, the upgrade took the first zone that gave the *set* of stored constants, and else UTC. That failed if
the query also had the folded constant as a literal, or if this build folds any other constant differently. It now counts occurrences, and takes the first zone
that reproduces the most.

**No fix is possible for the rest of the zone.** `'2025-03-01 02:00Z'::timestamptz::date` is stored as the same bytes in Lima and in New York. The upgrade
can pick only a zone that gives the stored constants, which keeps the rows. It can differ from the creator's only where this build uses the zone and the
earlier one did not, as for a local time in a plain view that a session of another zone reads.

**Nor for foreign directories.** Format 1 identifies a directory by `--deployment-id`, node names and addresses, and its log entries by term and index.
If two deployments agree in those, a directory of one is a possible later or earlier state of the other's node. A check on one directory that refused it
would also refuse a genuine one. The old files stay in `before-upgrade/`.

**Cost.** None. **Test.** `an_upgrade_keeps_a_folded_date_that_the_query_also_has_as_a_literal` in `statements`.

## Refusing instead of guessing

"No fix is possible" was right about finding the zone, and wrong about the wrong answer: whether the guess matters is decidable. All zones that fit best are
bound, and the view gives 0A000 unless their plans are equal. A default or `CHECK` keeps its stored constants instead, because refusing would stop all writes to its
table. Three bindings show that most definitions do not depend on the zone; the others take two for each candidate.
Test: `a_view_fails_where_the_zones_that_fit_its_constants_give_different_rows`.

## Defaults and `CHECK`

Keeping their constants was a wrong answer for a session in another zone. The expression is now replaced by its 0A000 error when a write is bound, so only
a row that evaluates it fails: reads, `DELETE` and an `INSERT` that gives the column still work. `SHOW CREATE` no longer adds a guessed offset to such a
literal, so the remedy is to run its text in the intended zone and to copy the rows.
Test: `a_default_or_check_fails_where_the_zones_that_fit_its_constants_give_different_values`.

The rest has no script: it needs two deployments of format 1 running, and by the proof its files equal those of a correct run.
