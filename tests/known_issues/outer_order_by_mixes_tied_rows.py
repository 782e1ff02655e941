"""All references to one WITH query must see the same tied row.

Steps: a correlated WITH query with LIMIT 1 has its second reference in an ORDER BY outside its parentheses.
With `--control` there are no parentheses. Expected: the bidder and the fee belong to one row.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

connection = start_small_cluster().open_connection()
connection.run_query("CREATE TABLE bids (id int, lot int, price int, bidder int, fee int)")
connection.run_query("INSERT INTO bids VALUES (1, 1, 5, 3, 20), (2, 1, 5, 2, 10), (3, 1, 5, 1, 30)")
inner = (
    "WITH best AS (SELECT bidder, fee FROM bids WHERE lot = o.id ORDER BY price LIMIT 1) "
    "SELECT bidder, amount FROM best, (VALUES (10), (20), (30)) v (amount)"
)
ordered = (inner if IS_CONTROL else f"({inner})") + " ORDER BY abs(amount - (SELECT fee FROM best)) LIMIT 1"
[row] = connection.run_query(f"SELECT l.* FROM bids o, LATERAL ({ordered}) l WHERE o.id = 1")
exit_with_verdict([] if row in connection.run_query("SELECT bidder, fee FROM bids") else [f"{row} mixes two rows"])
