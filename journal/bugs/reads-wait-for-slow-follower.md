# Reads wait for a follower that is set aside

**Group.** No way round a silent node or a cut link.

**Found by** a model tester. `SlowNodesTest`'s case with lost frames failed under 6 of 12 seeds, though not under its own: a transaction took 18 to 24 ms, where all others took under 12. Nothing was lost.

**Cause.** A leader asks only as many followers to confirm it as a majority needs, and first those that confirmed last. Fitness only broke ties.
So a slow follower that had once been the last to confirm was asked alone, and a read without a lease waited two ticks for the others to be asked.

**Fix.** An unfit follower is asked besides the others, and not in their place. The case now passes under 16 of 16 seeds.

**Test.** `RoundsTest.noRoundReliesOnAnUnfitFollowerThatConfirmedTheLastOne`.
