# C25: a prepared query fails for good once it reads another kind of relation

**Found by** the tester of the clients (`prepared_statement_source_change.py`).

**Symptom.** After DDL or `SET search_path` turned its user relation into a system relation, each execution gave XX000. In the other
direction it gave 72000 for timestamp 0.

**Cause.** The first plan decided whether the query needs system rows and a timestamp, although the new plan was executed.

**Fix.** A batch of pipelined queries loads the system rows of each new plan. Both paths select a snapshot again if the new plan needs a
timestamp and the transaction has none.

**Cost.** None for a plan that is still valid.

**Test.** `changed_plans::a_prepared_query_follows_its_name_between_user_and_system_relations` in `view_consistency`.
