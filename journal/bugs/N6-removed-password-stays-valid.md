# N6: a password that an earlier release removed is still valid

**Cause.** MessagePack wrote `Some(None)` as `None`, so the coordinators of 0efc66b and a4d2dbe never saw `PASSWORD NULL`. A snapshot has no trace of it, so every
stored password is suspect. a32ec70 only had a note in its changelog.

**Options.** Refusing to start without a flag keeps the data from opening. Removing all passwords admits anybody on a loopback listener. Suspending them opens the
data and fails closed. `tidemark confirm-passwords` uses the node port, so it works if the superuser is suspended too. It sets the same verifier again.

**Data that a32ec70 took over.** It recorded an upgrade from format 2, but neither one from format 1 nor which release wrote a backup that it restored. The first fix
called both undetectable, which was wrong. Format 1 had no lineage, so an item that is older than the first epoch shows that upgrade. And every restore raises a
counter, so all passwords of a restored deployment are now suspect. That asks some operators needlessly, once. Exempting roles that are newer than the restore
failed: a role has no creation time, and the restore did not store its next OID.

**What is undetectable.** In history A, a4d2dbe creates a role with a password and acknowledges its removal, and a32ec70 upgrades the data and takes a backup. In history B,
a32ec70 runs the same statements at the same timestamps without the removal. The removal changed no state, the lineage is not in a backup, and both manifests list no
upgrade. So the backups are equal, and a restore must admit the password in both or in neither. Refusing both suspends the passwords of every backup of a32ec70.
Data directories without an item from format 1 are equal in the same way, once their logs are compacted, if B starts at the time of A's upgrade.

**Tests.** `passwords` in `disk_format`, and `an_item_from_before_the_first_epoch_shows_an_upgrade_from_format_1`.

The rest has no script: it needs a4d2dbe and a32ec70 running, and by the proof its files equal those of a correct run.
