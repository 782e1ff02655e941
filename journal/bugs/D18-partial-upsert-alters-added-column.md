# D18: `COPY ... WITH (CHANGES)` alters an omitted column

**Found by** the tester of clients (`copy_changes_alters_added_column`).

**How it showed.** A column was added with the default `DATE '2024-01-01'` as a `timestamptz`. A feed in another time zone upserted other
columns of an older row, and the added column moved by six hours.

**Cause.** An older row does not store the added column; it shows the table's padding, which was evaluated in the session of `ADD COLUMN`. The
merge took the value from the upsert instead, which has the default as the writer's session evaluates it.

**Fix.** The upsert is blind only if the default of each omitted added column equals its padding in this session. Otherwise the
statement reads the old rows, pads them and writes whole rows. Sending the padding to the log would keep it blind, but changes the stored records.

**Cost.** Such a feed reads its rows and can conflict like an `UPDATE`.

**Test.** `an_omitted_added_column_keeps_its_value_whatever_the_default_is_in_the_session` in `crates/tidemark/tests/partial_upserts.rs`.
