# A node exits if its name can't be looked up at its start

**Group.** A deadline was missing or wrong.

**Found by** a model, from reading. A script then showed it on a real node.

**How it showed.** A node restarted while its host name was unknown for 45 s, and exited with 3 after 30.

**Cause.** The wait had a deadline, to catch a mistyped name.

**Fix.** Only a node with a new folder has that deadline. One that has run waits until the name is known, and says so.

**Test.** `NamesTest.aNodeThatHasRunWaitsForItsNameWithoutADeadline` failed without the fix. The script that showed the bug passes. The test goes by the node's warning, and does not wait 30 s.

**Cost.** A name that is mistyped later gives a warning, and no exit.
