# C788: a running backup makes an outage of all frontends count, so subscribers cannot resume

**Found by** a test of the operator's tools.

**How it showed.** All frontends were down for longer than `--resume-history` while a backup ran. A resume then gave 72000.

**Cause.** `backup` registers as a draining frontend, and any frontend that was up made the time count.

**Fix.** While some frontend is down, only one that is up and not draining does.

**Cost.** History is kept longer while the only running frontends drain beside a dead one.

**Test.** `a_backup_does_not_end_an_outage_of_all_frontends` (coordinator).
It fails without the fix. The script and its control pass.
