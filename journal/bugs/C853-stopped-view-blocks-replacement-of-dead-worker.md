# C853: While a retained view is stopped, restarted ingest workers never replace a dead one, and all stay unready

- **Found:** by trying the fix of D789 with stopped views.
- **Trigger:** three faults, and no lost disk. The compute worker of a view with `RETAIN HISTORY` is down. One ingest worker is gone for good, and the two others
  restart with their disks, alone or in a restart of all nodes. A spare joins.
- **Shows:** `drain` of the dead worker fails at its timeout (tried up to 30 s), and advises `--discard-history`, although nothing is missing. All three live ingest workers fail
  `/readyz`. A drain of a live worker then fails too, with `another live worker must be able to take them`. 6 of 6 runs. Once the compute worker is back, the drain
  succeeds and all are ready. It also succeeds without the restart. No data was seen to be lost.
- **Documents:** procedures.md admits a wait "if the others have restarted and lack retained times". Here they lack only times that the view has not computed, which
  no worker can have. Neither the manual nor the error points to the view.
- **86331099:** no. The drain takes about 1 s, so this is a regression.
- **Cause** (read): in `Archiver::compare_copies` (dataplane/src/history/archiver.rs), `lacks_retained_times` holds if the archive's upper is below the published
  timestamp at the start of the outage. That is always so for a view that stopped earlier. `Peers::are_intact` is false after a restart, until all copies have answered.

**Fix.** The view's upper at the start of the outage is stored nowhere, and is not needed. The times after the archive's end count as missing only if they cannot be computed again. The worker
asks the replicas of the view's base tables whether they have every later change, and the archive's hold keeps those until the view runs. A gap, or a table that lacks a change, still makes it wait.

**Cost.** While a peer is down and the archive is behind, each comparison sends one request or more per partition of those tables.

**Test.** `a_stopped_view_does_not_delay_the_replacement_of_a_dead_worker` (fencing).
