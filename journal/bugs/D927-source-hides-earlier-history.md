# D927: A view that has moved to a source loses its earlier retained times at an eviction

**Found by** a test of the operator's tools, on real processes without a fault. It was a regression of the fix of W614.

**How it showed.** A retained view was replaced to read a newer source. After 8 MiB of further DDL, its times before that source's first snapshot gave 72000, also in its dependents.

**Cause.** The check for first snapshots takes the base tables from the catalog of the read's time. Once that version is evicted, a materialized view has its later query there.

**Fix.** Below a view whose query is later than the read, only the tables that existed at that time count.

**Cost.** None. Such a view's times between the creation of its later input and that input's first snapshot are still refused, because the evicted query can have read it.

**Test.** `a_view_that_has_moved_to_a_source_keeps_its_earlier_times_after_an_eviction` (history).
