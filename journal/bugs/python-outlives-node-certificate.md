# A Python store kept a connection after the node's certificate had expired

**Group.** A library or the system did something unexpected.

**Found by** a model, by reading.

**How it showed.** The manual says that a connection ends when its certificate does. Each end watches the other's certificate, and only the Java client did so.

**Cause.** Python checks a certificate only in the handshake.

**Fix.** The connection notes the certificate's end, and closes at the first tick after it.

**Test.** `test_a_connection_ends_when_the_nodes_certificate_does`, which moves the client's clock. Without the fix the connection stayed open.

**Cost.** None.
