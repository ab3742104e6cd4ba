# A late `backup --continuous` undid a later order, and dropped points

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, in two ways. `--keep 5s` and then `--keep 7d` both exited with 0, and a paused node woke and carried out the first again. And an interrupted command restarted the backup after a successful `--stop`, once S3 answered.
Both times the older points were dropped.

**Cause.** A node runs that order, so that it can try the place first. It knew a repeat only by the job's last command, which the later order had replaced, and never looked whether its command was still there.

**Fix.** The command says which continuous backup it has seen, and the node records the order only if that is still so. It also gives up if its command has gone. The place's own `--keep` changes only after the cluster has the order.

**Test.** `DamagedPointsTest.aLateOrderUndoesNoLaterOne`, which failed without the fix.

**Cost.** One more round trip. Of two commands at the same moment, one is refused. Commands and nodes of 0.5.0 check nothing.
