# W617: an enum label that is added, used and renamed keeps its old text

**Found by** a test of sources.

**How it showed.** The source kept `canceled` for `cancelled`, and a keyless table then missed a delete.

**Cause.** Only the text of labels that were stored already was compared.

**Fix.** Each column has a version of all types that its values contain, with the `xmin` of every label. Any difference causes a snapshot, and so does
an added column with such a type.

**Cost.** `ADD VALUE` now causes a snapshot of the tables that use the enum: the catalog does not show whether a new label had another text before. A
rename no longer causes one of the tables with other custom types.

**Test.** `values_have_the_current_labels_of_their_enums` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on 86331099.
