# W920: after `real` becomes `double precision`, an untyped parameter changes past results

**Found by** a test of reads across schema changes, on real processes.

**How it showed.** `WHERE rate = $1 AS OF t` with the text 0.1 lost its row after the widening, and a resume across it never retracted that row.

**Cause.** `Parse` infers the type in the current catalog, and the catalog of `t` took it as given.

**Fix.** If the statement needs another plan at `t`, its parameter types are inferred there too. If a value can differ under those, the read gives 72000. Wider integers and strings are the same values, and a statement
that was prepared before `t` keeps its types. A running subscription ends at such a change, because a later resume would infer the new type and so have other rows than the subscriber.

**Rejected.** Converting the values to the earlier types. The client has been told the present types, and a `double precision` cannot say which `real` its text would have been in every case.

**Cost.** Those reads and subscriptions need a cast on the parameter. One more binding for a past read with inferred types whose relations have changed since, and for each such change under a subscription.

**Tests.** `view_consistency/parameter_types.rs`.
