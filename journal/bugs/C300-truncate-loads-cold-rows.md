# `TRUNCATE` loads the cold rows

Open. With a limit of 256 MiB and 500,000 rows of 1 kB, `TRUNCATE` gave 53200 after 6 s and changed nothing. Deleting 40,000 rows and `DROP TABLE` worked.

A deletion's retractions are one timestamp of the changelog, which is in memory until that timestamp is complete. The admission therefore counts the cold rows.
A fix would let the changelog refer to the replaced runs instead of copying their rows.
