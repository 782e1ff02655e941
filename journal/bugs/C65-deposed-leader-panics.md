# C65: a deposed coordinator leader panics while it builds a cut

**Found by** the simulator: seed 65 at 8729a38.

**How it showed.** A former leader resumed after a pause and ended with "the leader builds only valid commands".

**Cause.** Its replica applied the cuts of the next term before its own term had ended. It then built a cut from old log heads, and checked it against the new state.

**Fix.** A term ends if the last cut of the state is not its own, before it builds a cut and after it has committed one. There is no cost.

**Test.** That seed, on that commit with this fix. No test forces the order of the two tasks.
