# W720: an upgrade gives a former generation the stages of the current definition

**Found by** reading the upgrade. No release had it, because none has raised the results version since views can be replaced.

**Cause.** The upgrade planned the stages of every generation from the view's current definition. A former or a staged generation would have computed another query's rows. Former definitions also kept the plans of the old build.

**Fix.** Each generation gets the stages of its own definition. Former definitions are bound again in the catalog of their time. Staged ones end, because their sessions are gone.

**Test.** `coordinator/src/tests/replacements.rs`, `an_upgrade_plans_each_generation_from_its_own_definition`. It was not run without the fix.

**Cost.** A former definition whose catalog is evicted cannot be bound, and keeps its plan. A failing plan would have destroyed the history that it is kept for.
