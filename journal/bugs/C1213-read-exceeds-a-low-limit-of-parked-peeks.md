# C1213: a read gets 53000 without a fault under a low limit of waiting reads

**Found by** simulator seed 355 at dede6509, and again at 30b8a670. Its scenario has `--max-parked-peeks=16` on the ingest workers. A serializable `CacheReader` failed 24 ms into the run with
"a worker has reached its limit of 16 waiting reads".

**Cause.** The scenario was wrong. It declared the cluster free of overload, although that seed has at least 38 sessions, which start at once, and some send four reads per pipeline. The flag's reference
promises this error for the seventeenth waiting read. The run has no later violation, which a leak of slots would cause. The 16 waiting reads were not listed.

**Fix.** A seed that draws this flag and all sessions accepts 53000 with this flag's name before its first fault, as it already did afterwards. All other seeds, and the fixed scenarios with this flag, still refuse it.
The draws are unchanged. A review found the first version too broad, which exempted every seed with the flag.

**Cost.** In those seeds, a needless error of this one kind would go unnoticed.
