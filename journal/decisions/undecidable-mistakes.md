# Mistakes that leave little or no evidence

Five mistakes of an operator or a disk still passed silently. For each, the question was which bytes differ from a legitimate history.

| Case | Evidence | Options | Choice |
|---|---|---|---|
| A resume of a temporal view after a rollback | Its time lies between two epochs. So did legitimate progress rows, because a temporal filter changes rows during an outage. | Put the epoch in the position, which changes every client. Or send no progress row there. | No such progress row. The changes of an outage arrive with the first marker after it. |
| Coordinator copies from the last second | The other nodes had seen later cuts, but wrote them once a second. | An fsync for each cut would double the fsyncs of an ingest worker. A write without one survives every kill. | 24 bytes after each cut, without an fsync |
| A foreign directory of format 1 | Only `deployment.json`. Comparing logs fails, because two deployments have the same terms and indexes. | Refuse any other list of coordinators, which would break upgrades that move hosts. Or compare with the coordinators' old list too. | The latter, and hard links to all old files for deployments with equal addresses |
| A clone that reaches its original | The clone's coordinators draw their own epochs. | A new identity at each change of addresses would turn a move into a restore. Or send the epoch in the handshake. | The epoch. An acceptor waits up to 1 s for one that it has not seen, so an election refuses nobody. |
| A loss of power that destroys a confirmed batch | None in the replica. A second fsync of the mark would only move the question to the mark. | | Rely on the peers and on the cuts, and keep the bytes. |

A bare timestamp of a restored deployment is undecidable on the original, which has a history of its own at the same timestamps and never
learns of the restore. Giving each deployment its own residue of timestamps would decide it, but temporal filters change rows at any millisecond.
