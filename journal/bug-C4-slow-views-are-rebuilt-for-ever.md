# C4: slow views are rebuilt without end, and overloaded ones never

**Open. Found by** the independent tester of stress.

**How it shows.** A view that needs over 60 s to hydrate under writes starts again and again. An overloaded view is never rebuilt, and pins
its inputs without bound.

**Cause,** by reading. `Retention` limits the hold of a hydrating view to the resume history, and the `Stream` hold of a hydrated one never
expires by its age.

**Tried.** No code yet. Both must change together: expiring the second hold alone would put every view with a long snapshot into the first
loop.

**Test.** An expected failure in `tests/known_issues`: `slow_hydration_never_completes.py`, `overloaded_view_is_never_rebuilt.py`.
