# C291: a view that enlarges its rows never hydrates on a slow link

**Found by** the simulator's seeds 123 and 190 at 271d3b53: after `ScarceMemory`, a view of `repeat(body, 8)` stayed stopped although its table had shrunk.

**Wrong guess.** I looked for a wait on the memory pool. A log of each stream's attempts showed a change of replica every 120 ms instead.

**Cause.** A step of a scan has 512 rows, and the stream's expression made that one message of up to 20 MB. The client received nothing for its stall limit, and went to the
next replica, which began again.

**Fix.** A step's output is sent in chunks of 1 MiB, each under the stream's credit. With it, the view recovers in both seeds.

**Test.** Only `ScarceMemory` covers it, in about 1 % of the seeds.
