# W604: A streamed join evaluates a volatile subquery again for each chunk

**Found by** tests of drivers and of the engine. `orders JOIN (SELECT id, gen_random_uuid() FROM customers)` had 800 values for 10 customers, and `INSERT ... SELECT` stored such rows.

**Cause.** The join's keys passed the volatile map and became a lookup. Everything above a lookup by the keys of a chunk runs once per chunk.

**Fix.** A stream is lowered in a mode of its own, in which no restriction passes a volatile operator. The subquery is then a constant input, which runs once. Refusing to
stream the query would have been simpler, but would have turned documented exports into 53200.

**Test.** `random_queries_have_the_same_outcome_whole_and_streamed` and `a_stream_evaluates_a_volatile_subquery_once`. The earlier comparison with PostgreSQL had no volatile expression.

**Cost.** The streamed subquery reads all its rows, so such a query runs whole until it exceeds `--max-result-bytes`.
