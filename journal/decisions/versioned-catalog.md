# A catalog with versions

## Problem

35 of 287 bug journals have one root: a query at a past timestamp was bound in the current catalog, and maps of last-change times decided whether
that was safe. Each fix added a map or a list (six maps, and a seventh for revocations), and most had a regression that refused too much (C81, C82, C130, C132, C133).
The binder kept five records of what it had read: `Footprint`, `UsedDefinitions`, `RequiredPrivileges`, the conditions of DDL, and the skipped names of writes.
None of this could express a rename.

## Options for the versions

| Option | Verdict |
|---|---|
| One whole catalog for each change | Not built. Persistent maps share the memory, but a snapshot, a backup and a node's first message would repeat every object. |
| A chain of versions under each key, and a timestamp in every lookup | Not built. Every lookup at the present pays for it, and about 100 callers would need a timestamp. |
| The current maps, and one log of ended versions that is undone on a copy | Chosen. The present costs nothing, the stored size is that of the changes, and a rewound catalog is an ordinary `Catalog` for the binder, the optimizer and the system relations. |

The maps and the log come from `imbl`. Before, each DDL statement copied all maps several times, so a log in a `VecDeque` would have made DDL linear in the history.
Grants are versions of their own. As versions of their items, `GRANT ... ON ALL TABLES` would have stored every plan again.

## The cap must not delete retained history

The first design had one since, below which every read gave 72000. A project that replaces 450 views of 20 KiB passes 8 MiB in one deployment, and would have lost
`AS OF` on all its retained tables. So eviction leaves tombstones, and live items keep their creation and column times. A qualified name of a live relation
is readable for ever. The migration needs the same thing, since earlier releases stored no versions, so both share one check.

Tombstones are a map of change times again, which this design set out to delete. The difference is that one function fills it from evicted versions, and that it
is not consulted for any time that the history covers. A property test compares it with the real earlier catalogs.

## Privileges

They are current, so a `REVOKE` covers all times. Two cases needed a decision.

- **A replaced view.** With only the current grant, an owner who narrows a view and then grants it would reveal the wider definition through `AS OF`. So that
  definition also needs the grant of its own time. A dropped view has no current grants, and only superusers read it.
- **The search path** skips schemas without `USAGE`, so a privilege decides a name. The access of the timestamp counts, because a resume must find the relation
  that its subscriber had. If that finds nothing, the current access counts: otherwise a new role could not read retained history by an unqualified name, as it could in a32ec70.

## Stale reads

a32ec70 raised the session floor to the statement's newest definition before it chose a timestamp, and so waited for a lagging view after each migration. Now the
timestamp comes first, and the floor rises only if the statement has no meaning there. A transaction with its own rows or DDL still gets 72000 or 40001,
because those belong to the current catalog.

## Checking it

The checker's `Migrator` session commits random DDL with rows and reads earlier states. Its first version failed 1 of 26 seeds without an error from the server:
that seed multiplied its pause by 200, to a mean of 22 s, and every session must succeed once in 20 s. The pause is no longer scaled.

The test of compaction first failed, because an evicted view stayed readable. The wrong guess was that its own reads held that time. The frontend's cache of rewound
catalogs was keyed by the catalog version, which a compaction does not change. Its answers were right, but depended on the frontend.

## Not built

- A subscription across a replaced view ends. Emitting the difference belongs to replacing views in place.
- `AS OF $1` cannot name a relation that no longer exists, because `Parse` must fix the parameter types before it knows the time.
- `Mentions` was listed among the read sets. It is the lexical scan with which `SHOW CREATE` and the upgrade from format 1 work, so it stays, as `ReferencedNames`.
- Stored definitions still name their inputs, and inputs still have lower identifiers than their readers. A rename needs item and column identifiers in `ViewInput`, a rewritten text
  for `SHOW CREATE` and `pg_get_viewdef`, and a time of the last rename in `Item`, because the check of evicted times assumes that a live item has always had its name.
- The costs at the present and of DDL are argued above, and were not measured.
