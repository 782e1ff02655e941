# W826: `SUBSCRIBE ... AS OF` shows the empty table once a view in between is replaced

**Found by** a test of the fix of W614 with stacked views. 86331099 has it too.

It is the opposite error of [C825](C825-resume-is-refused-after-an-input-moves-to-a-source.md), with the same cause, fix and test.
