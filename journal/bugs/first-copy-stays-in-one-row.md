# A standby's first copy stayed in one row's notifications (open)

**Found by** the simulator: seed 1000000000043 at c6d21247, one of 100 seeds with two sites. It was not tried on real processes, nor on 0.5.0.

**How it showed.** After 200 s the first copy was not whole. In the last 44 s one bucket fetched 216 pages of the source's notifications, which all resumed at the same position. The three answers that were read had no notification.

**Cause.** Not known. The trace cuts keys short, so it does not show whether the pages moved on. A guess is that `Listing` ends a page on rows that were written after the snapshot, and that a busy row gains those faster than small pages pass them.

**What failed.** `Listing` was made to read on for 100 ms while it had found nothing. The seed then passed, but any change may give it another course. With that rule switched on only from 160 s, it still failed. So it was not kept.
