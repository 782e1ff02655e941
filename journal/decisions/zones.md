# Zones

## Problem

At a32ec70, six ingest workers that registered zone by zone left 5 of 9 logs with two replicas in one zone. Its loss stopped them, and `force-rejoin` refused.

## Decisions

The alternatives were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| A node without a zone | Shares one with no node | Its host as its zone, which would rank hosts above lanes and change every existing placement. One unnamed zone, with which the first worker that restarts with `--zone` attracts a replica of everything |
| Three zones and two lanes | A zone fills one lane first, and the last zone is split | Whole zones, which give one lane a third of the workers and all views |
| A zone with most workers of a cluster | It stays in one lane | Equal lanes. Its workers in the first lane would have no partner in another zone |
| Replacement during an outage | As before, also into a zone that has a replica | Waiting for the zone, which leaves two replicas for hours |
| Serving copies | One lane is ordered by zone, and the other is rotated against it | A zone term in the incremental balancing, which sees one lane and cannot exchange two ranges |
| The alert | Computed from the metadata for each scrape, with the voters before and after a pending replacement | The targets alone, which would end the alert before the new replica votes |

## Wrong guess

The journal of the reconciler expected zones to need "only a term in `choose_worker`". That places new replicas. But the first log is created when the third
worker registers, before the third zone has; an outage moves replicas into the other zones; and a balancing move ignored zones. So logs and views
also have a repair, with the cause `SharedZone`, and a move must keep two zones. Without the last rule, the removal of the surplus replica would undo each such move.

## Checks

The fault `ZoneLoss` waits for the end of the alert, kills a zone or cuts it off, and requires a write to every log and a read of a replicated view meanwhile. The planted bug
`log-stays-in-shared-zone` omits the repair. A quarter of the simulated seeds have zones under all other faults too.

## Next steps

One run with six ingest workers and a killed zone had a longest write gap of 0.5 s, without load. Nothing has measured the loss of a zone, or a delayed or starved machine, at peak load on separate machines.
Reads do not prefer replicas in their own zone, and log leaders are spread over hosts only.
