# D35: the feed loader stores the incomplete last line of a growing file

**Found by** the third tester of the clients (`feed_loader_stores_partial_line.py`).

**How it showed.** A line that ended inside its timestamp was stored two hours off. Once it was complete, the loader refused the file and
advised another `--feed`, which would store the earlier rows twice.

**Cause.** `csv.reader` accepts a last record without a terminator.

**Fix.** The loader stores only terminated records, also if the file ends inside a quoted value or a character, and then exits with a
message about the last row.

**Cost.** A finished file must end with a line terminator, because nothing else distinguishes it from a growing one.

**Test.** `feed_loader_follows_the_header_and_the_dates_and_refuses_another_file` (clients).
