# Rolling upgrades

## Problem

Every upgrade stopped all nodes, and a restart with 30 million rows took 19 s until the first write and 34 s until the views answered. The handshake negotiated a version that nothing used.

## Options

The alternatives were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| The version of a message | Its frame names it, in the byte that kept it distinct from a heartbeat | The connection's version alone. The feed is encoded once for all connections, and links queue frames before they connect |
| New fields in positional encodings | `AddedIn`, which reads the frame's version from a thread-local | One type per version, which would copy the whole catalog for one field. Named fields, which cost bytes on every peek |
| The numbers | The cluster version is a protocol version | A separate number, which needs a table between the two |
| Activation | A command, refused while any node is down | Automatic once all have upgraded, which leaves no time for a rollback. Ignoring down nodes, of which one may be halfway through its rollback |
| An old build after the activation | A coordinator's identity response names the cluster version | The registration alone. The node cannot decode the feed, so it would wait and never register |
| The next version in tests | A made-up version 5 behind a cargo feature, chosen per process | A hidden flag in the release, with which a user could activate a version that the real release defines differently |

## Checks

The fault `RollingUpgrade` upgrades half of the nodes, requires the activation to fail, rolls them back, upgrades all, activates, and requires an old build to exit. A reader on each other frontend must see no error.
It runs in the simulator, and `tidemark-checker upgrade` runs it on two executables.

In one simulated seed, the 30 restarts took under 10 s. The longest gaps were 149 to 163 ms for reads and 879 ms for writes. In one run of development builds on three busy cores,
they were 365 ms for table reads, 1.0 s for an unreplicated view and 1.6 s for writes (481 ms, 1.8 s and 1.8 s in an earlier run). The nodes are killed, so each leader's restart costs an election; a handover on SIGTERM would save that.

## Limits and next steps

- Both builds come from one commit, so the check covers the mechanism and no real difference. The next release should run `tidemark-checker upgrade` from this release's binary.
- No stored record depends on the cluster version yet. The first one must also delay the new version of `identity.json` until the activation.
- A change of the results version still needs a restart of all nodes, and most releases have had one. Rolling it would need each view to keep its replicas on one build, and to switch at the activation as a replaced view does.
