# `node trust --all --lost` did not end a wait beside an unused grant

**Group.** A report or advice was wrong.

**Found by** simulator seed 7012372, at ee9e101f.

**How it showed.** A bucket of five replicas waited for a destroyed node, and `status` advised `node trust --all --lost 8`. That changed nothing, however often it was run.

**Cause.** Another replica had been granted a term with a new partner, and had restarted before it used that. With a holder of the grant gone, only the word that this disk is current lets the bucket go on. The command looked at such a grant only if all of the bench's pair were up, and so trusted no disk.

**Fix.** It also looks at the grant if the absent ones are those that it gives up, and the replica that has the grant has restarted.

**Test.** `DiagnosisTest.givingUpAHolderOfAnUnusedGrantTrustsTheRestartedReplicas`, which failed without the fix. So did the seed, which passes with only this change.
