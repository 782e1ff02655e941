# X821: the error of a view's intermediate definition quotes a hidden value

**Found by** a test of the fix of [X609](X609-errors-of-former-definitions.md), which was incomplete.

**Cause.** It checked an earlier catalog and those after the subscriber's position, but not the one in effect at that position.

**Fix.** It checks that one too, at no further cost.

**Test.** `the_error_of_an_intermediate_definition_omits_hidden_values`.
