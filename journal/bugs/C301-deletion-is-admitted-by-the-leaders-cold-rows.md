# A deletion is admitted by the leader's cold rows

Open, and found by reading `estimate_cost`. A large deletion moves rows in memory to the history at no cost, but must load cold ones. The leader computes
one cost for all replicas from its own table. If it has all rows in memory and a follower has few, the follower's grant does not cover what it loads.

A fix would send each worker's share of cold rows with its grant.
