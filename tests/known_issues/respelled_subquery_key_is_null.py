"""W1328: a subquery key is NULL in a grouping set that spells it with other qualifiers.

With --control, both sets have the same spelling.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

KEY = "(SELECT loads.depot)"
session = start_small_cluster().open_connection()
session.run_query("CREATE TABLE loads (depot int, kind int); INSERT INTO loads VALUES (1, 7)")
second_key = KEY if IS_CONTROL else "(SELECT depot)"
actual = session.run_query(
    f"SELECT {KEY}, kind FROM loads GROUP BY GROUPING SETS (({KEY}, kind), ({second_key})) ORDER BY kind"
)
exit_with_verdict([] if actual == [("1", "7"), ("1", None)] else [f"the subtotal is {actual[-1]}"])
