# K7: a position of a restored deployment continues on the original

**Found by** the design of `DEPLOYMENT`; a tester's script confirmed it.

**How it shows.** A subscriber resumes on the original deployment from a position of a restored one, without `DEPLOYMENT`. It gets changes
that do not fit its rows.

**Cause,** by reading. A bare timestamp names no deployment, and both timelines follow the wall clock.

**No fix keeps plain resumes working.** Take two runs in which the original receives the same statements and is backed up once. In the first, its own
subscriber ends at `UP TO p` and resumes `AS OF p - 1`, which P4 requires to work. In the second, that subscriber was another client, and the resume comes
from a subscriber of a restored deployment that ended at the same `p`. A restore does not contact the original, so the original has the same state and
receives the same bytes in both runs. It must accept both or refuse both.

**Tried.**

| Design | Why it fails |
|---|---|
| Accept only times that the original has itself sent as progress | Measured with one writer on each deployment for 5 s: 155 of the restored one's 803 progress times were also the original's. Without writes it was 0 of 144, so a quiet test would have passed. |
| Give each deployment its own residue class of timestamps | The client chooses `UP TO` and `AS OF`, and a temporal filter changes at any millisecond, so every time can be a position of either. |
| Record the first backup, and require `DEPLOYMENT` for later positions | Sound, and by the argument above the least refusal that is. It ends the plain resume on every deployment that takes backups. |
| Let the restore notify the original | The original is usually unreachable then, and its own subscribers would be refused after each test of a backup. |

Only the first was measured, and none was built. A resume with `DEPLOYMENT` is always checked. A plain one is refused on a restored deployment, and on
the original if its coordinators were stopped at that time.

**Fix.** The argument above shows that the position must say more than a time. The documented resume now uses a
[token](../decisions/resume-tokens.md), which the original refuses. A plain `AS OF t` still means this deployment's changes after `t`.

**Test.** `an_original_and_a_restored_deployment_accept_only_their_own_tokens`, and the simulator's `Fork`.
