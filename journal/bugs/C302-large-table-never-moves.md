# A table larger than memory never moves

`SET (PARTITIONS = 3)` on 400 MB of rows, with a limit of 256 MiB, waited for `memory` for ever. The reconciler required the whole table to fit each target,
although the copy's rows go to files like any others. A copy now has the same bound on its memory as a new replica of a log.
