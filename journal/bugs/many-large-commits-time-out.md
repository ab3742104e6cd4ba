# A store's large commits kept each other from committing

**Group.** Retries added to the load.

**Found by.** A model tester, on 0.3.0.

**How it showed.** On four busy cores, none of 16 transactions of 100,000 keys committed. Nor did any of 48 writers of 8 MiB values, and the groups lost their leaders.

**Cause.** A store sent all its commits at once. Nodes refused most of it after reading it, and the store sent it again, so the work went into refusals, and chance picked who got through.

**Fix.** `LargeCommits` lets commits of 1 MiB or more go in order, 24 MiB at a time or one alone. One that takes longer than 1 s and 1 s for each 4 MB stops counting, since it may be waiting for a lost bucket. Afterwards 8 of the 16 committed within their 30 s, and the 48 writers committed 289 times with no failure. These are single runs on a shared machine.

**Test.** `LargeCommitsTest`: without the fix all were sent at once.

**Cost.** One thread of a store has at most that window under way, which may slow large commits on a large cluster. That was not measured. A large commit that is stuck holds up later large ones, for 18 s at 64 MiB.
