# `revoke` succeeded, and a paused node still served the certificate

**Group.** A stale or partial view was trusted.

**Found by** a tester (a model), on three real nodes.

**How it showed.** A node was paused while `revoke` returned. When it went on, the certificate read a later value through it, and committed 6 to 10 transactions.

**Cause.** Each node judges certificates by its own table. `revoke` returned as soon as one node had the new one.

**Fix.** It waits until every loop of every node has that table on its disk. At the timeout it fails, and names those that have not confirmed.
A node applies the list before it answers anything more, not at its next tick, and looks at it for each frame.

**What lost, on paper.** A node could serve clients only under a lease from the control group. Then `revoke` could wait the lease out, but transactions would need the control group.
A node that resumes could first ask its peers. But the peer that answers may have been paused too, and a cut looks like no pause, so `revoke` still could not be sure.

**What is left.** After a `revoke` that has failed, the nodes that it named serve the certificate until their next table.

**Cost.** `revoke` fails while any node is down, though it is recorded. One look-up in a set for each frame of a client. Not timed.

**Tests.** `RevocationTest`, `RevocationFaultsTest.aNodeSaysThatARevocationIsNotOnItsDiskYet`.
