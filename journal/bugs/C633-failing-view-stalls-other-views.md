# C633: The readers of one failing view stall the other views of its workers

**Found by** a test of overload. With 500,000 different errors in one view and 30 readers, a read of another view took 6 s.

**Cause.** Each peek copied all errors under the partition's lock, on the network thread, and used only the first.

**Fix.** A partition keeps the sum of all its errors, instead of that of the compacted ones. A peek finds the first error from that sum and the changes after its timestamp, before it starts a scan.

**Test.** `every_readable_time_keeps_its_errors` compares the first error with a model. Only a duration shows the stall, so no test asserts it.

**Cost.** One more read lock for a peek with a plan. A read from just before many errors appeared or were corrected still visits those changes.
