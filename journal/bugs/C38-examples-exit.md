# C38: the example programs exit on recoverable conditions

**Found by** the independent tester of the clients (`examples_exit_on_recoverable_input.py`).

**How it showed.** The alerting job ended with a traceback after a pause above the idle timeout. The loader stored half of a file with
month-first dates and then failed.

**Cause.** psycopg reports 25P03 as an `InternalError`, and both retried only an `OperationalError`. `COPY` judges the order of day and month
by its own input, and one batch had only the days 1 to 12.

**Fix.** Both retry 25P03. The loader judges the order by the whole file, and has `--date-order`.

**Cost.** None.

**Test.** `feed_loader_follows_the_header_and_the_dates_and_refuses_another_file` (clients). The retry of 25P03 depends on which of the error and
the closed socket psycopg sees first, and has only the script.
