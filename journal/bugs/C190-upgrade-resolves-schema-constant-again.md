# C190: an upgrade resolves a `regnamespace` constant again

**Reproduction.** On a32ec70, create the schema `gone` and a materialized view `SELECT k, 'gone'::regnamespace::oid FROM t`, and drop the
schema. The view still returns the OID. After an upgrade, or a restore of its backup, it fails with 0A000, `schema "gone" does not exist`.

**Cause.** The constant is no dependency, and `list_upgrade_operations` binds the view's text again. From the code, a new schema of that
name would give the view the new OID; that case was not run.

**State.** Open. A fix needs the OID from the stored plan, or in the view's environment.
