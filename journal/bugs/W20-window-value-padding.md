# W20: `first_value` and `last_value` drop the padding of `char(n)`

**Found by** the tester of SQL (`window_value_padding.py`).

**Symptom.** For a `char(4)` they returned `'NY'` instead of `'NY  '`, so `LIKE` and `octet_length` above them differed.

**Cause.** The result has the type `bpchar`, whose values store their padding, but the argument was not converted to it.

**Fix.** It is converted. The other places of the binder that drop a modifier already convert.

**Cost.** A stored materialized view keeps its old plan.

**Test.** `window_values_keep_their_padding` in `relational`.
