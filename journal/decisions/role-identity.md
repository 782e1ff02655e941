# Role identity, view owners and values in errors

## Problem

A session held its role as a name. After `DROP ROLE` and `CREATE ROLE` it read the new role's tables and could reset its password.
A view's owner was checked once, so a revoked role kept reading new rows through its own view. The error of a shared materialized
view quoted another customer's value.

## Identity

| Option | Verdict |
|---|---|
| Terminate the sessions of a dropped role | Not built. It races with the next statement, and PostgreSQL keeps them. |
| Key owners, grants and memberships by object identifier | Not built. It changes the stored catalog, and gains nothing: `DROP ROLE` already removes every mention of the name. |
| Everything that outlives one catalog version holds the name and the identifier | Chosen: the bind context (so the plan cache), subscriptions, signals, the web page, and a guard in front of each DDL commit. |

Listing the holders showed one more: an open transaction checked privileges in the catalog of its snapshot, for as long as its client
liked. It could write after a `REVOKE`, and a former superuser could end sessions. Its later statements are now also checked in the
frontend's latest catalog. Asking the oracle instead would be exact on every frontend, but adds a round trip to each statement of each transaction.

## Materialized views of a revoked owner

| Option | Verdict |
|---|---|
| Keep serving, as PostgreSQL does | Wrong here. There the rows are old and `REFRESH` fails; here they are new. |
| Freeze the view | Breaks the promise that a result equals a recomputation. |
| Refuse only the owner | The owner can grant the view to another role that it controls. |
| Refuse the `REVOKE` | Any role with `CREATE` could then keep its access. |
| Refuse every reader, and keep maintaining | Chosen. It is PostgreSQL's rule for plain views, and `GRANT` undoes it without a rebuild. |

A wrong first idea was to check all dependencies. A `regclass` literal is a dependency that needs no privilege.

## Values in errors

Marking each error with its origin would keep the values in a role's errors on its own rows. But a view's error arrives by a peek, the
partition cache, a keyed recomputation, a stream or an inlined plan, and one missed path is a leak. The frontend therefore decides
by the statement and the SQLSTATE alone. The price: a role that reads through such a view gets `invalid input syntax` without the value,
also for its own cast.
