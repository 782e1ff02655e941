# C270: a dropped former input can leave a gap in retained history

**Found by** reading the code. A test of the catalog later reproduced it, with an immediate restart of the worker.

**Cause.** A rebuilt view computes the times that its archive lacks from the former definition. Nothing kept that definition's inputs from being dropped, and
the replay then recorded those times as lost.

**Fix.** Workers keep the rows of a dropped former input; see [D605](D605-added-key-loses-view-history.md). One transaction can now also replace a view and drop its input.

**Test.** `history/former_inputs.rs`. Its cases with a drop fail on 86331099, which refuses a drop in the transaction of the replacement.
