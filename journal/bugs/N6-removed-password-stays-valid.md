# N6: a password that an earlier release removed is still valid

**Cause.** MessagePack wrote `Some(None)` as `None`, so the coordinators of 0efc66b and a4d2dbe never saw `PASSWORD NULL`. A snapshot has no trace of it, so every
stored password is suspect. a32ec70 only had a note in its changelog.

**Options.** Refusing to start without a flag keeps the data from opening. Removing all passwords admits anybody on a loopback listener. Suspending them opens the
data and fails closed. `tidemark confirm-passwords` uses the node port, so it works if the superuser is suspended too. It sets the same verifier again.

**Limit.** a32ec70 recorded an upgrade from format 2, but neither one from format 1 nor the restore of an earlier backup. Such data look like its own.

**Tests.** `passwords` in `disk_format`.
