# C190: an upgrade resolves a `regnamespace` constant again

**Reproduction.** On a32ec70, create the schema `gone` and a materialized view `SELECT k, 'gone'::regnamespace::oid FROM t`, and drop the
schema. The view still returns the OID. After an upgrade, or a restore of its backup, it fails with 0A000, `schema "gone" does not exist`.

**Cause.** The constant is no dependency, and `list_upgrade_operations` binds the view's text again. From the code, a new schema of that
name would give the view the new OID; that case was not run.

**Fix.** The upgrade takes the OID from the stored plan (`binder/schema_oids.rs`). It binds the view with the current OID, with each integer constant of
that plan and with an unused OID, and keeps the nearest plan. If the constant was folded into another value and the schema is gone, the unused OID fits as
well as any, and the view gives 0A000. Recording the OID in the view's environment would not have helped existing data.

**Test.** `an_upgrade_keeps_the_oid_of_a_schema_constant_or_refuses_the_view` in `statements`.
