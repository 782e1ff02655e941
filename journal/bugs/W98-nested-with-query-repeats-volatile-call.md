# W98: each reference to a correlated WITH query evaluates its nested volatile WITH query again

**Found by** a tester of the fix of C149 (`nested_with_repeats_volatile_call.py`). The last release has it too.

**How it showed.** With `w AS (WITH z AS (SELECT id, gen_random_uuid() FROM d) SELECT * FROM z WHERE id >= o.id)`,
`TABLE w EXCEPT TABLE w` returned all rows of `w`.

**Cause.** Each reference binds a correlated query again. Binding moves the uncorrelated `z` to `shared_plans`, so `w` held only a
`LocalGet` and did not count as volatile, and each instance had its own `z`. `share_node` moves three more kinds of uncorrelated input
there, with the same result: the subquery of `NOT IN` or of `IN` in an expression, the input of grouping sets, and the left operand of
`INTERSECT`. A plain view keeps its `WITH` queries in its leaf, and other subqueries stay in the node, so they give the documented 0A000.

**Fix.** The definition records the shared plans of its first instance. `reuse_volatile_plans` replaces each volatile plan of a later
instance with a reference to the one at the same position. Equal text would not do as the key, since two equal definitions are evaluated
separately. If the two plans ever differ in more than the numbers of their bindings, the reference gives 0A000, except in a stored view.
No known query does that.

**Cost.** Conditions of `w` no longer move into such a `z` if `w` is read twice, as with a `z` that is defined beside `w`. Plans without a
volatile call, and so those of all materialized views, are unchanged.

**Test.** `all_references_share_the_uncorrelated_volatile_parts` (relational).
