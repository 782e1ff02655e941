# Restores that survive disturbances

## Problem

A restore was two lists of ordinary DDL that predicted the target's identifiers, each guarded by the catalog version. A
worker that registered in between failed it with 40001, and left readable, partial tables and no way forward. It also
renumbered the objects, so every stored `regclass` named something else.

## Decision

The steps of a restore are catalog operations of their own, and the catalog knows that one is incomplete. Nothing is
predicted, every step can be repeated, and no relation can be used before the last one.

Two guesses were wrong:

- Keeping the backup's item identifiers needs a target that never had a table. An existing test drops everything and restores
  in place, which is a reasonable thing to do. So identifiers move by one offset, and the OID derives from the identifier
  minus that offset. A role's OID can then repeat that of a dropped role, so a session's identity also counts the restores.
- Registering every restore under one node name was meant to fence a paused earlier run. It did not: the history checker's
  scenario resumed one, and it wrote 100,000 deleted rows again. Its writes now depend on the incomplete restore, and
  [the commit validates that](catalog-validation.md).
