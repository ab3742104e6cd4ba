# `init` said that there was one node, beside three that ran

**Group.** A report or advice was wrong.

**Found by** a model in [a newcomer's trial](../manual.md#a-newcomers-trial-of-070).

**How it shows.** With one address, `init` said "3 replicas need as many storage nodes, but there are 1".

**Cause.** It uses only the nodes that it is given, whereas one address is enough for other commands. The message spoke as if it had counted all.

**Fix.** It says how many it was given, and to name them all.

**Test.** `GenesisTest`.
