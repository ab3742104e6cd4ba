# Erasure skips an unreadable page, and calls that done

**Found by** a model, from reading. A model tester wrote a script for a real node.

**How it showed.** A deleted value shared a page with a live one, and that page could not be read when erasure came by. The value stayed, and erasure was not late. On an idle node it would have stayed for good.

**Cause.** [Nothing is written there](../bad-sectors.md#one-rule) while the live value is needed. But the step recorded its floor, and later steps pass by a range in which nothing can have died since.

**Fix.** Such a step durably marks its range as unfinished. It is repeated once the range's files are sound, by a mend or because the fault has passed. Until then, health fails from the deadline on.

**Test.** `FailingDeviceTest`'s case of late erasure.

**Cost.** One more step for each such range.

**Not covered.** The dead value stays while no replica can read the live one. `FailingDeviceTest.aValueIsErasedBesideOneThatCannotBeRead` is expected to fail.
