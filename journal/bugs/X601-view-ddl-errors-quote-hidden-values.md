# X601: `REFRESH` and replacements return a view's errors unredacted

**Found by** the tests of privileges and of the catalog, independently.

**How it showed.** A role whose `SELECT` was revoked read the whole table from the error of `REFRESH`. Replacing its own plain view gave it the errors of another role's dependent.

**Cause.** Only queries and writes passed the redaction. These two waits returned a worker's error as it was.

**Fix.** Both redact the error for the view that has it, with the privileges of the present. A dependent is judged by itself, because it is not among the statement's relations.

**Not covered.** DDL evaluates a transaction's pending reads of the clock again, and their errors are not redacted. That path was not tried.

**Cost.** One request to the oracle after a failed `REFRESH`.

**Test.** `the_error_of_a_refresh_or_a_replacement_omits_hidden_values`.
