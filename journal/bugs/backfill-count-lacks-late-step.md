# A backfill's count can lack a former leader's step (open)

**Found by** the simulator: seed 100023 on 411215b8, during work on 0.4.0.

**How it showed.** A backfill was done with 13 keys, and had notified of 14. The last had been written again since the backfill began, so its observer had one needless run. No key was left out.

**Cause.** A step reads its page at a start that can be a second old, or is a former leader's. It then sees a key as due that the bucket's leader has already found rewritten, and reported its part without.
A deletion would meet a conflict there. A backfill writes only a trigger, which conflicts with no write of its key.

**Fix.** Not tried. The prewrite of a backfill's trigger would have to look up its key's newest version. That is a change to the path of all commits, for a number that is only shown.

**Test.** `BackfillCountTest`, expected to fail.

**Cost.** None.
