# An array in `EXISTS` failed for a row that a match guards

`EXISTS (SELECT FROM b WHERE a.id = ANY (string_to_array(b.s, ',')::int[]))` gave 22P02 for one bad `b.s`, although every row of `a` had a
match. PostgreSQL stops at the first match, and the SQL reference promises that guard. No release had the bug.

The rewrite of `= ANY` evaluates the array once for every row. It accepted an array that can fail if the search was the only condition,
on the assumption that only a condition can be a guard. In a semi or anti join, another row is one too. Those joins now need an array that cannot fail.

The random suite missed it, because its guards hold in every plan of PostgreSQL, and this one depends on the order of the scan.
A comparison of twelve guarded queries with PostgreSQL found it. `a_match_of_exists_suppresses_the_error_of_another_array` covers it.
