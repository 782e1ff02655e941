# Binding stored definitions again

## Problem

The catalog stored bound plans, and a reader only replaced the zone of their calls. Three things were frozen that PostgreSQL evaluates at each use:
`DATE '2024-10-01'` cast to `timestamptz` (October's sum was NULL in New York), the columns of `to_jsonb(docks)`, and `current_schema`.
A `CHECK` kept its creator's zone altogether. Views that were already stored had to become right too.

## Options

| Option | Verdict |
|---|---|
| Do not fold what depends on the zone, and add a whole-row expression | Not built. Every fold in the binder would need the distinction, and stored views have lost the information. |
| Rewrite the stored plans once, at an upgrade | Not built. It needs the first option too, and a catalog change that all nodes must agree on. |
| Store a normalized text, as `pg_get_viewdef` prints | Not built. It needs a deparser for the whole grammar. |
| Bind the original text at each use, in the environment of its creation | Chosen. Every later fix in the binder also reaches stored plain views. |

The environment is the zone of literals, and each named relation with its columns. A first version stored the search path instead of the relations. That
cannot be recovered for an old view that reads `a.t`, `b.t` and `b.u`, while the relations can: of several with one name, all but one are qualified in the text.

A wrong guess was that an old plan always carries its zone. `WHERE at >= '2024-10-01'` has no call, only a constant. There the zone is the one
in which the text's strings give the most stored constants. That finds nothing for a literal that was folded further, as in `'2024-10-01 23:00'::timestamptz::date`
in a view without any call; UTC is then assumed.

A materialized view keeps its plan, since its replicas must agree. After `ADD COLUMN`, one with a whole-row reference would differ from its query.
Rebuilding it would silently lose its history and subscribers, so the `ALTER` is refused.

## The security barrier

A barrier on every view would keep `LIKE` and all other function calls above the joins of views that hide nothing. It is therefore added only for a reader that
may not select from all tables below the view. Plans are already cached per role, and a plan's footprint now includes those tables.
