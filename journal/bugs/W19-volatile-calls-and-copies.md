# W19: a volatile function is called once for each copy of a plan, or once for equal rows

**Found by** the testers of SQL and of reports (`volatile_copied_input.py`, `volatile_aggregate_over_duplicates.py`).

**Symptom.** A correlated `INTERSECT` returned values that its right side lacked. `random()` as a key had another value in each grouping set, and two
such keys were one. `count(*) FILTER (WHERE random() < 0.1)` over a materialized view sampled all or none of its equal rows.

**Cause.** The binder copies the left input of `INTERSECT`, the input and the expressions of grouping sets, and the subquery of `NOT IN`. Only an
uncorrelated copy was shared. A worker's aggregation and the executor's join evaluate an expression once for a row with a multiplicity.

**Fix.** A correlated volatile input is marked `Shared`, and becomes one `Let` under the domain of its subquery. Volatile keys and arguments are computed
before the grouping sets. `IN` over such a subquery counts its true and NULL comparisons in one pass. A volatile key that names its own select item is
separate. A volatile aggregation stays in the frontend, and a join with a volatile condition splits the copies of both inputs. A `FULL JOIN`
with one finds its unmatched right rows by an identifier, instead of by a second evaluation.

**Rejected.** 0A000 for each of these, because sampling with `random()` is ordinary SQL.

**Cost.** An aggregation with a volatile expression sends its input rows to the frontend.

**Tests.** `volatile_functions_are_called_once_for_each_row` and `volatile_functions_are_called_for_each_equal_row_of_a_view` in `relational`.
