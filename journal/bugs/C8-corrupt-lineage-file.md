# C8: one flipped bit in `lineage.json` stops every frontend

**Found by** the independent tester of the logs (`corrupt_lineage_file.py`).

**How it showed.** A changed digit of an epoch looked like evidence that the coordinators had lost cuts. The worker reported it, and
all frontends exited, again at each restart.

**Cause.** `lineage.json` and `identity.json` had no checksum.

**Fix.** Both have a `checksum` field over their other fields. A corrupt lineage is logged and counts as absent, as after a replaced
disk. A corrupt identity stops only its node, with the file's name. A file without the field is accepted, so released directories open;
a flipped bit in the field's name therefore leaves an intact file without a checksum, which is harmless.

I kept the rule that one worker's report stops the frontends. Requiring several would ignore the only true witness when the other
workers have empty disks, which trades an outage for a wrong answer.

**Not covered.** An `identity.json` of a released build gets its checksum only when its content changes.

**Cost.** A new field in both files, which the released build ignores.

**Tests.** `a_flipped_bit_in_a_file_of_one_node_is_no_evidence_of_lost_cuts` (fencing), and
`no_flipped_bit_changes_the_value_of_a_checked_file`, which tries every bit of a file.
