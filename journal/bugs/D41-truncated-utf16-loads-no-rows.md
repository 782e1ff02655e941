# D41: psql's `\copy` of a UTF-16 file succeeds and loads nothing

**Found by** the fourth tester of the clients.

**How it showed.** `TRUNCATE` and `\copy` of a big-endian file in one transaction printed `COPY 0` and left the table empty. A little-endian file
failed with a hint to use `WIN1252`. PostgreSQL refuses both.

**Cause.** psql reads the file as C strings, so it sends each line up to its first zero byte. What remained was the byte order mark, a valid empty file.

**Fix.** UTF-16 input without a zero byte gives 22021, with a hint that names psql. Refusing only a lone mark, as first suggested, would have missed a
Cyrillic header, which arrives as one skipped line, and a file without a mark under `ENCODING 'UTF16BE'`, of which nothing arrives.

**Cost.** A UTF-16 file that is really empty, or is one unterminated value without a Latin character, is refused too: it has the same bytes.
With neither a mark nor `ENCODING`, a truncated file of either byte order still loads no row under `HEADER`.

**Test.** `utf16_lines_that_end_at_their_first_zero_byte_are_refused` (text_types).

## Without a mark or `ENCODING`

Of a big-endian file nothing arrives, and of a little-endian one only the first letter. With `HEADER`, both now give 22P04. Requiring a line
ending would have refused exports of an empty table that omit the last one. An unterminated header is therefore accepted if it has the column
names, or a field for each of several columns with a last one that is not empty.

**Cost.** PostgreSQL answers `COPY 0` to empty input with `HEADER`. Those are the bytes of the big-endian case, so it is refused here.

**Tests.** The one above, and `an_absent_or_truncated_header_is_refused` (frontend).
