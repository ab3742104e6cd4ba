# An expired certificate is served, by a ticket or on an open connection

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.3.0. The open connection was a known limit.

**How it showed.** After its certificate had expired, a client opened new connections with a TLS session ticket alone, and each gave it a fresh ticket.

**Cause.** Only the full handshake looked at the certificate's dates. A resumed one takes the certificate from the ticket unchecked, and nothing looked again later.

**Fix.** `Reception` refuses a caller whose certificate has ended, however the session began. `Tls` closes every connection, opened or accepted, when the other side's
certificate ends. Switching tickets off lost: the JDK does that only by a property of the whole process, and it would not have ended open connections.

**Test.** `TlsGuardsTest.aTicketEndsWithItsCertificate` and `aConnectionEndsWithItsCertificate`. Without the fix both callers were served. The tester's script passes.

**Cost.** A cluster whose node certificate is left to expire now stops at that moment, and not at the next broken connection. A connection that was opened before a renewal is reopened once.
