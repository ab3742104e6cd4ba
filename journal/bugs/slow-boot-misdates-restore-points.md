# A node that started with a slow clock misdated restore points

**Group.** A clock was trusted.

- **Found** by a tester, which is a model, before the release. After the fault of [the bug beside it](slow-boot-rewrites-past-times.md), a restore to an earlier time had later writes.
- **Cause.** Points took the oracle's wrong time, and the look-up took the newest point that was dated early enough.
- **Fix.** The oracle's time is now right. While it is disputed, a point is dated by its timestamp, which follows the later clock. The look-up refuses a time around which the points' dates go back.
- **Test.** `PointTimesTest`, which failed without the fix, and those of the other bug.
- **Cost.** After most clocks were wrong, some times need a point's timestamp instead.
