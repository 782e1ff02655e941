# W776: a range over an altered composite type keeps its old text

**Found by** a later test of sources.

**How it showed.** The text stayed, and a keyless table then missed a delete. An array of a domain over `regclass` kept an old name.

**Cause.** The description looked only one level into a type.

**Fix.** The type version of W617 follows arrays, domains, ranges, multiranges and attributes to any depth.

**Cost.** None.

**Test.** `types_inside_ranges_domains_and_arrays_are_followed` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on 86331099.
