# A node that started with a slow clock rewrote past times

**Group.** A clock was trusted.

- **Found** by a tester, which is a model, before the release. With one node of three down, another started ten minutes slow and led the oracle. From then on `--at`, `changes` and `rewind` took a time from before the fault for one during it.
- **Cause.** The new node believed its own clock against one other. The timeline was searched from its newest mark, so the wrong marks hid the right ones.
- **Fix.** A node without an agreed time takes that of a node that has one. If there is none, the marks say so: they hide no others, and their times are refused. So is a time that the clocks showed twice. See [the design](../time-of-day.md).
- **Test.** `TimeOfDayTest`: `aNodeThatStartsWithAWrongClock...`, `ifTwoStartWithDifferentClocks...` and `aTimeThatAllClocksShowedTwiceIsRefused`. Each failed without the fix.
- **Tried.** The tester proposed a floor at the last inherited mark. It was not built, since it does nothing for a fast clock.
- **Cost.** Eight bytes in each beat. A single machine that once started with a fast clock refuses the times that it skipped then, until that leaves its history: they look like time in which it was down.
