# One loop's damage empties another

**Group.** Two cases were taken for one.

**Found by** a model tester, on 0.5.0.

**How it showed.** 8 KiB of the first loop's log were lost, on a node whose two loops shared a thread. It set the sound loop aside 31 to 57 times in 45 s, and never served.

**Cause.** The node found a failure's folder by the thread that had met it.

**Fix.** `DamagedException` names its place, and the node sets aside the folder that has that place. If none has it, the node stops. To wrap each loop's calls would have needed a wrapper at every way into a node, and one forgotten would bring the bug back.

**Test.** `LoopsTest.damageCostsOnlyItsOwnLoopAmongThoseOfAThread` failed without the fix. The script that showed the bug passes.

**Cost.** None. A refusal from a shared thread no longer guesses its loop's folder.
