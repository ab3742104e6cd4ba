# A starved node was named late if its few timed answers were prompt

**Group.** A stale or partial view was trusted.

**Found by** `SlowNodesTest.aStarvedNodeIsNotTakenForOneWithTooMuchToDo`, which failed after a change that only shifted the clients' timers.

**How it showed.** A node that ran for a fifth of each 100 ms was set aside after 2.7 s, where the test allows 2. Over 120 seeds that took 0.8 to 2.5 s before the
change, with 7 over the limit, and 0.9 to 2.7 s after it, with 5 over. The test's own seed had been at exactly 2.0.

**Cause.** Peers timed only 3 to 15 of its answers in a window. If those fell between its stalls, the window counted in its favour, though it reported being stalled for 276 of 400 ms.

**Fix.** A node that is always busy, gets much less processor time than the usual node, and is stalled for over a third of a window has a bad window, whatever its peers timed.
Over 60 seeds it is now set aside after 0.9 to 1.3 s.

**Test.** That one, unchanged. It failed without the fix while the timers were shifted. That shift was taken back, so its own seed may no longer need the fix.

**Cost.** None that was seen.

**Not covered.** A starved node that is not busy is still judged by its answers alone. The fix was measured in the simulator only.
