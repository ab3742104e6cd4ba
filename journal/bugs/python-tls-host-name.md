# Python could not use TLS with some host names

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.3.0.

**How it showed.** A name with an underscore or a final dot failed the handshake.

**Cause.** asyncio sent it as the server name, which the JDK refuses.

**Fix.** Connections go to the numeric address, so no server name is sent, as in Java.

**Test.** `test_tls_and_a_snapshot_that_outlives_the_retention` connects by both names. That part was not run without the fix; the script failed
before and exits 0 now.

**Cost.** None.
