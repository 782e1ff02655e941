# X8: `tidemark status` writes a name's control characters to the terminal

**Found by** the independent tester of answers (`status_prints_control_characters.py`).

**How it showed.** A view's name cleared the operator's screen and added a forged line.

**Cause.** Only the logs escaped control characters.

**Fix.** Tables use the same function. So do the commands' errors and the warnings of backup and restore, which also quote names; their
further lines are indented.

**Cost.** None.

**Test.** `status_escapes_the_control_characters_of_a_name` (operations).
