# A worker that stayed connected got no warning of its certificate's end

**Group.** A report or advice was wrong.

**Found by** a model tester, on a real node whose clock was set forward.

**How it showed.** A busy worker's certificate had 10 days left. `status` warned of that, but no longer after 61 minutes. The worker would have been cut off unwarned.

**Cause.** A node noted a caller's certificate only at the handshake, and forgot it after an hour.

**Fix.** `Callers` keeps it while a connection is open, and for an hour after the last.

**Test.** `CallersTest`, which came with the class. Only the tester's script was seen to fail before the fix, and to pass after it.

**Cost.** After a renewal, the warning stays until the connections with the old certificate have closed. They do end with it.
