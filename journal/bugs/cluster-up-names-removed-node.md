# `cluster up` printed a removed node's address

**Group.** A report or advice was wrong.

**Found by** a model in [a newcomer's trial](../manual.md#a-newcomers-trial-of-070).

**Cause.** It printed every node that its folder had ever had.

**Fix.** It prints those that the cluster lists. To look for running processes would not do: a node that was removed while it was down runs until it hears of that.

**What it leaves.** The file `addresses` still has them all. A client passes over one that does not answer.

**Test.** `OperatorCommandsTest`.
