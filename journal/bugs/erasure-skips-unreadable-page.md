# Erasure skips an unreadable page, and calls that done

**Group.** Damage cost more than it had to.

**Found by** a model, from reading. A model tester wrote a script for a real node.

**How it showed.** A deleted value shared a page with a live one, and that page could not be read when erasure came by. The value stayed, and erasure was not late. On an idle node it would have stayed for good.

**Cause.** [Nothing is written there](../bad-sectors.md#one-rule) while the live value is needed. But the step recorded its floor, and later steps pass by a range in which nothing can have died since.

**Fix.** Such a step durably marks its range as unfinished. It is repeated once the range's files are sound, by a mend or because the fault has passed. Until then, health fails from the deadline on.

**Test.** `FailingDeviceTest`'s case of late erasure.

**Cost.** One more step for each such range.

**A limit.** The dead value stays while no replica can read the live one. A disk takes only whole sectors, and to write one without having read it destroys its live part.
A fault that will pass looks like one that will not, and in the first case that is the only copy of a confirmed value. `FailingDeviceTest` checks that erasure is late meanwhile, and that the dead value then goes and the live one is whole.
