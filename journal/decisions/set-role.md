# `SET ROLE`, role settings and default privileges

## Problem

A team that tried Tidemark lost its grants with every recreated view, could not pool connections under one login, and could not subscribe to a view on `current_user`.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Where the session user is | Inside `RoleIdentity`, whose validity check also requires the membership. Plans, open transactions, subscriptions and DDL commits already make that check, so a revocation reaches all four without new code | A second field of the session, which each of those paths would have to check |
| A revoked membership | Ends the access, like every other revocation here | PostgreSQL's rule, which checks only at `SET ROLE`. A subscription would keep the role for days |
| `SET ROLE` to a role that the transaction has created or granted | 0A000 | Accepting it. Statements are checked in the committed catalog, which lacks that role |
| Default grants | Stored in the creating role, with the schema's OID, and applied when the coordinator applies the creation | Applying them in the binder, which would miss a revocation between the statement and its commit |
| `has_table_privilege` | SQL over two system relations, whose sizes are the numbers of grants and of memberships | One relation of roles times items, which has a million rows for 100 roles and 10,000 views |
| `current_user` in a subscription | A literal from the binder. A plan belongs to one role anyway, and the key router then sees a constant | Binding it when the stream opens, which a replaced view would have to repeat |

## Wrong guesses

- Two shortcuts assumed that `postgres` cannot lose a privilege. A member who has assumed that role can. `a_revoked_membership_ends_an_assumed_role` covers both.
- I made `ALTER ROLE ... SET role` fail for a role that cannot be assumed. PostgreSQL 15 accepts it and ignores it at the login.
