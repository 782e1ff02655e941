# C71: `$1::regclass` rejects an OID

**Found by** a tester.

**How it showed.** With the text `1259` as its parameter, the cast gave 42P01. PostgreSQL reads digits as an OID, and `-` as the OID 0.

**Cause.** Only a literal was tested for digits. Any other text was looked up as a name.

**Fix.** The cast of a parameter tests for both forms first. I first did so for every text, but PostgreSQL's cast from `text` reads only names.
A literal `-` is accepted too, and the OID 0 is shown as `-`.

**Test.** `a_regclass_parameter_accepts_an_oid` (text_types).
