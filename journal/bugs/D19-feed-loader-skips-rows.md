# D19: the feed loader skips the first rows of a second file

**Found by** the independent tester of the clients (`feed_loader_second_file.py`).

**How it showed.** `examples/feed_loader.py` reported that all rows of a second file were stored, and had skipped as many as the first had.
It also ignored the order of the header.

**Cause.** The offset belonged to the feed's name alone.

**Fix.** The offset row has a checksum of the stored rows, and the loader refuses a file that does not start with them. A hash of the whole
file as the feed's name would need no refusal, but would load a file twice once it has grown. The header now selects the columns.

**Cost.** One added column. An offset of the earlier loader has no checksum, and is trusted once.

**Test.** `feed_loader_follows_the_header_and_the_dates_and_refuses_another_file` (clients).
