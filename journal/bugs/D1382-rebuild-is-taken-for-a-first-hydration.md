# D1382: a rebuild is taken for a first hydration, and its retained history is abandoned

**Found by** a test of the core, on real processes. It is a regression of the fix of [C618](C618-stuck-view-cannot-be-replaced.md).

**How it showed.** A retained view answered a read, and its worker restarted within 5 s of its creation while the input's worker was down. After a replacement, all earlier times gave 72000 for good.

**Cause.** The leader inferred "has never had a result" from an unhydrated replica whose snapshot is at the creation. Each rebuild within `--rebuild-lookback` starts there too.

**Fix.** A worker reports whether its process has had the partition since its first placement without ever hydrating it. Only such replicas are abandoned.

**Rejected.** Excluding hydrations whose input is down: the lag is already 15 s when that input returns. A stored flag: reads precede its commit.

**Cost.** One byte per exception in a report. A stuck first hydration whose worker has restarted, or has started after the creation, is now C618's remainder.

**Test.** `a_retained_view_that_is_rebuilt_from_its_creation_keeps_its_history_through_a_replacement` fails without the fix.
