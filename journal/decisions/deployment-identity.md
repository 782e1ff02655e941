# The identity and the lineage of a deployment

## Problem

The default `--deployment-id` is a constant, so a foreign ingest directory with a higher term replaced a log: 20 rows read
as 12 own and 48 foreign. Separately, coordinators restored from older copies aborted committed prepares and applied the
records after them, and a sum of 800 read as 817.

## Identity

| Option | Verdict |
|---|---|
| A random default for `--deployment-id` | Existing segments have the constant in their headers. |
| The first leader commits it to the metadata | A foreign coordinator log wins the election before anybody reads the metadata. |
| The coordinators agree before they open their logs | Chosen. A rejoin needs all of them anyway, so it costs no availability. |

A directory with logs and without an identity is either being upgraded or foreign. The metadata records which nodes have
ever registered with one, and a node stores the identity before it registers, so a crash between the two never refuses the right directory.

My first version waited for metadata version 1 before it registered. A new deployment has none until a node registers.

## Lineage

| Evidence of lost cuts | Verdict |
|---|---|
| The highest timestamp or term seen | Restored coordinators pass both within one election. |
| A checkpoint ahead of the cuts | Exact, but a small log has none. Kept, since directories of format 1 have nothing else. |
| An fsync of each cut on the workers | Exact, but adds an fsync to every write. |
| A random identifier per term with its last cut, stored in the background | Chosen. It covers DDL and running nodes, and trails by up to 1 s. |
| The leader's last applied cut in each batch | Chosen too, at 11 bytes per batch. It is exact for a record that depends on a lost decision. |

A frontend on an empty disk has no evidence. An ingest worker therefore records its refusal in the metadata, which stops
the frontends. Stopping the leader instead would not last beyond its restart.

My first remedy said to put back one current directory. The two copies have a higher term by then and would overwrite it, so
coordinators also compare their stored lineages before they open their logs.

A node keeps the whole list, not only its last entry, because a deposed leader and a restored one both offer an earlier
term; only the former's is in the list. My first comparison took every shorter list with a known identifier for a deposed
leader. A test against the full histories found the case where that term had continued in another history.
