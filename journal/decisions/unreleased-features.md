# The features that were built after 86331099

**Problem.** Kafka sources, TTL, tables on disk, shared stages and several changes of plans were built on 86331099 and never released, because the manual had two broken
links. Tests of 86331099 then found 154 bugs, most in its newest features.

**Decision.** The next release has only corrections. Commit 2a844087 has the unreleased tree as it was, and ff8127b3 restores the tree of 86331099, so that work can be
taken up again. Correcting both trees at once would have doubled the code under test, and the features change stored types that the corrections change too.

The entries of `journal/bugs` in 2a844087 were read for bugs that 86331099 also has. Each one that was ported or is still open has its entry here.
C300 to C302, C330, C340 and C350 to C352 are in code that only that tree has.
