# Upserts that omit columns

`COPY t (id, a) FROM STDIN WITH (CHANGES)` reset the other columns of an existing row.

| Option | Verdict |
|---|---|
| The frontend reads the old rows | Simple, but a feed would get 40001, and two feeds of different columns would conflict all the time. |
| The log merges, and checks constraints | The log would need the catalog and its expressions, and could fail a transaction after another log had prepared it. |
| The log merges; the frontend reads only if a constraint depends on the old row | Chosen. |

The upsert carries the defaults and a list of kept columns. A transaction that later reads the table fetches the old rows then.
Reading at once in every transaction block was rejected, because drivers open one by default.

Two pending upserts of different columns can together produce a row that passes a filter, although neither does alone. So
validation counts every such upsert as a conflict with a filter that reads a kept column.

CPU time of three ingest workers per change, five runs each of 3.2 million changes on a busy 32-core VM:

| Version | µs |
|---|---|
| Whole rows | 3.4 to 4.5 |
| Omitted columns are reset, so the rows are also shorter | 2.4 to 2.9 |
| One read of all old rows, then a merged batch | 6.4 to 8.0 |
| The merge inside the store's own lookup | 3.0 to 3.9 |
