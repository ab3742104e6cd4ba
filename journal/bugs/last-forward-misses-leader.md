# With no fault, a request's last forward missed the leader

**Group.** A stale or partial view was trusted.

**Found by** the simulator's seeds 7519, 26858, 57724 and 78102, and by the full load.

**How it showed.** A request was refused for needing a third forward, and its client sent it again.

**Cause.** The last forward went to a guess. In 57724 and 78102 a node went round a leader that it took for silent, and the leader handed over before it had answered.
In 26858, with `paper-forwarding`, the second forward went to a bucket's former leader. 7519 was not traced.

**Fix.** [The last forward is announced](../last-forward.md), and the leader waits for it.

**Test.** `LastForwardTest.itFindsALeaderThatTheTableDoesNotName` and `noHandBackOvertakesIt` failed without the fix. No test needs the wait before a split.

**Cost.** A round trip for each second forward.
