# C1191: a start under a far lower limit exceeded the cap

**Found by** a check of [D619](D619-deleted-rows-block-restart.md). It is open.

**How it showed.** 86331099 had left three workers that an upstream `TRUNCATE` of 300 MB killed at every start, under a limit of 512 MiB. This build opened those directories under a limit
of 128 MiB, and served all tables after 21 s. The workers' peaks were 164 to 182 MiB, where the cap is 160. That was one run, in which nothing enforced the cap.

**Cause.** Not determined. The directories of two other such bugs opened within the cap, under 128 and 256 MiB.

**No expected failure.** The case needs the binary of 86331099, and took three minutes.
