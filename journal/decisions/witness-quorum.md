# No publication without a majority of the witnesses

## The problem

On a32ec70 an acknowledged `REVOKE` vanished (K1): the ingest workers were down, the leader published after the node timeout, and the
coordinators returned on copies. A strict read also missed an acknowledged insert (K3): a paused frontend's old value recovered the
registers of restored coordinators. An exhaustive model (3 cuts, 2 restarts, 4 witnesses) had two more counterexamples: a change of the set
that consults only the new members, and a witness that counts with an empty disk. By reading, a node that missed 1,024 elections accepted any
leader (N7).

## Proof

Let `c` be a published required cut, and `L` a leader whose history lacks it. No witness's disk is rolled back, and nobody resets the set.
Assume that `L` is the first such leader to publish.

1. `L` publishes nothing before a majority of each group in its inherited set has stored its first cut. It cannot change the set earlier.
2. One of those groups has a majority that stored a cut which `L` lacks. If `c` was published under that group, the cut is `c`. Otherwise the
   true history left the group through a change that `L` lacks, which ended only after a majority of the group had stored its first cut.
3. The two majorities share a witness. With its disk intact it refuses `L`. With an empty disk, or one that is too old to check `L`, it stores
   nothing before `L` has published, which contradicts 1.
4. The rollback restarted every register, and only a value that `L` has released recovers one. So no strict read gets a timestamp.

**What is undetectable.** Run A loses power at time `t`. Run B continues, and later all disks return to their contents at `t`. Every node then
starts from the same bytes and receives the same messages. A must be served, so B is. The same holds for the coordinators and a majority of the
witnesses while the other nodes are down, because A must also be served without a minority. Likewise a clone's worker (C40) presents the disk
that the only surviving worker of such a rollback would.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Members | 3 ingest workers, or 5 if as many are healthy, across hosts | All workers with logs: each replacement in a log would change the set. Any role: frontends and compute workers often have temporary disks |
| Two workers, or two hosts | A node of another role as the third | Two members stop at either failure. A coordinator is rolled back with the others |
| Empty disks and N7 | The node writes no lineage before its leader has published, so the file's existence is the proof | A flag in the report needs a durable marker too: otherwise a restart launders the unchecked history |
| Cuts that change nothing | Published without witnesses once the term's first cut is | An fsync per tick on an idle deployment. Their loss changes no row |
| Reset | A change from the empty set, as at the bootstrap | Clearing the set would acknowledge the waiting writes with no witness |
| Upgrade | The first cut adopts the workers with logs, which were the witnesses | An empty set would exempt every copy from before the upgrade |

## Liveness, which the model does not check

- The timeout existed because a replacement registered through a publication. Registrations are now answered at their commit.
- An empty disk waits for a publication that may be waiting for it. A leader that has published once repeats that value during a stall, so
  two replaced disks need no operator unless an election comes first.
- Dead workers stay registered. Sizing the set by registered workers would give five members of which three live, so healthy ones count.
- A stall is not running time. Otherwise its end would compact the history that subscribers resume from.

## Cost

A write has the same fsync and report as before, and waits for 2 of 3 or 3 of 5 workers instead of a majority of all with logs. An oracle request
is one byte longer. Latency was not measured. Without a majority, writes and DDL stop instead of pausing for 2 s, and so does `backup`, because a new
process lacks the catalog of the last published cut. The timeout and the separate gate for frontends are gone, but the server grew: the set, its
placement and the reset are new.
