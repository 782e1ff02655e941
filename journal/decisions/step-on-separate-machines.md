# The step in load on separate machines

## The question

At a32ec70, a step from 600,000 to 1.5 million changes/s of the operations mix ended all dashboards on 39 machines. Do the [reconciler](reconciler.md), the
[work classes](work-classes.md), [snapshots at the present](snapshots-at-the-present.md) and [backpressure](backpressure.md) prevent that, and what limits the rate then?

One machine cannot say: `benchmarks/load_step.py` collapses with neither build. The collapse needs views that each cost enough to be split, which takes the full rate, and ingest
machines whose links carry both logs and snapshots. A layout of three eighths has neither, so the full one is the smallest that answers it.
