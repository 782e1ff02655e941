# W1143: a dump omits the offsets of two `timestamptz` literals that only change the plan together

**Found by** a test of the fix of [W1050](W1050-dump-omits-offset-of-dependent-literal.md) with `pg_dump`.

**How it showed.** From Tokyo, `timestamptz '2020-01-01' = '2019-12-31 15:00Z' AND timestamptz '2020-01-02' = '2020-01-01 15:00Z'` was true, and false after a load in UTC.

**Cause.** A literal got its offset only if that changed a folded plan in a distant zone. The other conjunct kept the result false there. D921, W1030, W1031 and W1050 all inferred types from plans.

**Fix.** The binder records each conversion of a string with its target type, and no plan is compared. An occurrence gets the offset if that changes the text of a conversion which depends on the zone,
and the value of none.

**Considered.** Positions in the syntax tree would save bindings, but a bound value would have to carry them, and the second copy of a subquery that is a group key is never bound.

**Cost and limits.** One binding for each such string, instead of three with an optimization each. One occurrence with two types remained as [W1212](W1212-dump-moves-literal-with-two-types.md).

**Tests.** `a_dump_adds_an_offset_to_exactly_the_timestamptz_literals`, and the view `by_constants` of `a_dump_keeps_the_instants_of_literals_in_another_time_zone`.
