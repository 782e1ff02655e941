# C270: a dropped former input can leave a gap in retained history

**Found by** reading the code. It has not been reproduced.

**Cause.** A rebuilt view computes the times that its archive lacks from the former definition. Nothing keeps that definition's inputs from being dropped, and
the replay then records those times as lost.

**State.** Open. `DROP` could wait until the archives have passed the replacement.
