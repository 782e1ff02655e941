# X11: a restore makes the password file valid again

**Found by** the tester of the operator's tools. After `ALTER ROLE postgres PASSWORD NULL`, a backup and a restore, the password of `--superuser-password-file` logged in.

**Cause.** A restore keeps the target's password if the backup has none, so that a backup from loopback locks nobody out. D7's fix added the mark of a removed
password, and copied it from the target in that case too.

**Fix.** A removal in the backup counts like a password in it.

**Cost.** After such a restore, only the backup's other superusers can log in, as on its source.

**Test.** `neither_a_removed_password_nor_the_password_file_admits_a_role_after_a_restart_or_restore`.
