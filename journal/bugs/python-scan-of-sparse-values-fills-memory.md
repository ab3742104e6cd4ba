# Python unpacked a whole page of values at once

**Group.** Memory or size had no bound.

**Found by** two model testers, on real processes of 0.7.0.

**How it showed.** A scan of 3,000 sparse bitmaps of 1 MiB ran out of 1 GiB before it gave the first. So did `list` and `changes`.

**Cause.** Nodes cut a page by its stored bytes, and zstd can shrink a value thousands of times. `Listing.fill` unpacked all of them.

**Fix.** Values stay packed until `Listing.take` hands one out, as in Java.

**Test.** `test_a_page_of_sparse_values_is_unpacked_one_value_at_a_time`, for all three calls.

**Cost.** One more copy of each packed value, in its packed size.
