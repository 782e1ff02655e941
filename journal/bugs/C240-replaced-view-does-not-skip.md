# C240: reads of an overloaded view time out after its replacement

**Found by** a tester of skipping views. It is fixed, and no release had it.

**How it showed.** After `CREATE OR REPLACE` with an equally slow query, strict reads went from 1 to 2 s to more than 20 s.

**Cause.** A partition noted its inputs once, at its hydration, when it still ran the earlier definition. It therefore did not see that its new inputs were skipping.
It either never started to skip, or chose a step, which waits for every change of those inputs.

**Fix.** The inputs of all definitions count, and a step is cancelled when an input begins to skip.

**Test.** `a_replaced_view_skips_with_the_inputs_of_its_new_definition`.
