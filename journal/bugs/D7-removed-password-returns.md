# D7: `PASSWORD NULL` is never stored

**Found by** the testers of logs; those of guards found the part about the password file.

## How it showed

After an acknowledged `ALTER ROLE alice PASSWORD NULL`, running frontends refused the old password and a restarted one
accepted it. For `postgres`, the removal made `--superuser-password-file` valid again.

## Cause

The option was an `Option<Option<String>>`, and MessagePack writes `Some(None)` as `None`. The coordinators applied
"unchanged", while the leader broadcast the command that it had not decoded. The frontend used the file whenever the
catalog had no verifier.

## Fix

`RoleOptions::removes_password` states the removal, also for `PASSWORD ''`. `Role::is_password_removed` records it, and
the file then no longer applies. A public frontend still starts in that state, for the other roles.

No other stored type has a nested `Option`. For later ones, the leader decodes all DDL before it proposes it, and refuses
it unless it is equal. Broadcasting the decoded command instead would have hidden such a loss behind an acknowledgement.

Old entries keep their meaning. An `AlterRole` without any option is probably a lost removal, but `ALTER ROLE r INHERIT`
gives the same bytes, so replay cannot repair it: a removal under 0efc66b must be run again.

## Cost

Two stored fields with defaults, and the same in messages. DDL is encoded and decoded once more in the leader.

## Test

`access`: `neither_a_removed_password_nor_the_password_file_admits_a_role_after_a_restart_or_restore`
