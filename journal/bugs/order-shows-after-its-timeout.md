# An order showed long after its command had timed out

**Group.** Nothing that is left can know.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** The control group's followers were paused while an order was in their leader's log. The command timed out, and the change appeared when they went on. The manual said "not after that timeout".

**Cause.** The leader checks an order's time when it takes it. An entry that is in a log can't be taken back: a majority may hold it, and a later leader can't know whether the command was told so.

**Fix.** None is possible, so the manual was wrong, and now says what holds. The order keeps its place before all later ones, and no confirmed read shows the old state in between.

**Test.** None, since nothing changed.

**Cost.** None.
