# A node whose name leads to loopback can't be reached

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.4.0.

**How it showed.** After the manual's install, on a machine whose hosts file gives its own name as 127.0.1.1, the node said that it listened on its name, and `init` could not reach it.

**Cause.** It listened on whatever the name was on its own machine.

**Fix.** With TLS it listens on all addresses, and logs that. Without TLS that would open the store to networks that nobody chose, so it stays on loopback and says what to change.
An address, or a name such as `localhost`, means loopback as before.

**Test.** In `NamesTest` the connection to a node with TLS was refused without the fix. Other cases pin that nothing is widened without TLS.

**Cost.** Such a node's port is open on every interface, to holders of a certificate. Two of them on one machine need different ports.
