# W37: a key-only `D` row follows the column order

**Found by** the second independent tester of clients, as a lead.

**How it showed.** With the columns `(a, b, c)` and `PRIMARY KEY (b, a)`, the row `D,2,1` of `COPY ... WITH (CHANGES)` deletes a = 2, b = 1.

**Cause.** The decoder skips the other columns of the statement's column list. No document stated an order.

**Outcome.** The behaviour stays, and docs/reference/copy.md states it. It is released, so a change would make existing feeds delete other rows
without an error. If all columns are in the key, both forms of the row have the same length, and only this order gives them one meaning.
