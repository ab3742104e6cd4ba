# A lost old version takes a sound newer one with it

**Group.** Damage cost more than it had to.

**Found by** a model reviewer, by reading.

**How it showed.** In a simulation, all replicas had lost a key's old version. When the leader then lost the newest too, that counted as lost at once, though both others had it.

**Cause.** A donor refused any key that it had a hole in, wherever that hole ended. And the verdict "lost" was kept by key alone, so it covered later damage before anybody was asked. No learner was asked either.

**Fix.** If no replica is whole, the asker takes the later versions from the one whose hole ends first, and keeps its own earlier ones. A verdict holds only up to the commit that was asked about. Learners are asked after the voters.

**Test.** `LargeMendsTest.aLostOldVersionDoesNotTakeANewerOneWithIt`, `aDonorsHoleRemovesNoVersionThatTheAskerHas` and `aLearnerGivesTheLastSoundCopy`.

**Cost.** A learner that is down delays the verdict, until its move is given up.
