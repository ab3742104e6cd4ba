# A paused node begins an abandoned restore again

**Group.** Late, repeated or concurrent work.

**Found by** a model, by reading 0.3.0.

**How it showed.** A node is paused after it has taken a restore's errand, and before it has submitted the job. The restore is run through another node, and abandoned. The first node wakes, and begins it again.

**Cause.** The node compared its errand only with the newest job's command, which a joining command replaces, and did so before the order that submits.

**Fix.** The command notes in its errand which restores it has seen end. If a later one has ended, the node submits nothing. It checks that against the very list of jobs on which its order is conditional.

**Test.** `LateRestoreTest` delivers the errand after the abandonment. Without the fix a new restore ran.

**Cost.** One more request for each restore, and one field in the errand. Commands of 0.3.0 don't set it, and stay as they were.
