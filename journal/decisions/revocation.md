# Ending a subscription when its privileges end

## Problem

Privileges were checked only when a statement was bound. After `REVOKE`, a waiting `FETCH` kept waiting for the 30 s of the
test, and nothing on the path of later changes looked at the catalog.

## Options

| Option | Verdict |
|---|---|
| A task that cancels sessions after a catalog change | Races with delivery: the feed can publish a later change before the task runs. Not built. |
| Bind the statement again for each catalog version | A name can resolve to another relation by then, and every DDL would cost each subscriber a planning. Not built. |
| Check the named relations before each delivery, in a catalog at least as recent as the published timestamp | Chosen. Without DDL it is one comparison of versions. |

The check uses the latest catalog, so it can also withhold changes from before the revocation. The delivered rows are
still a prefix. It misses a privilege that was revoked and granted again between two deliveries; the role may then read
those changes with `AS OF` anyway.

Two further leaks appeared while listing the cases. A role that is dropped and created again has the same name, so the
check compares object identifiers. A plain view is inlined, so dropping it left its subscribers reading the base tables
with no privilege at all; they now get 42P01.
