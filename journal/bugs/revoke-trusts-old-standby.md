# `revoke` took a standby of 0.5.0 to have heard

**Group.** Two releases met.

**Found by** a model tester who read the new wait for standbys. `revoke` succeeded, and the standby went on serving the certificate.

**Cause.** Its feed's advance counted as proof, and a standby of 0.5.0 advances without reading the list.

**Fix.** A standby says in its acknowledgements that it has the revocations, and only those count.

**Test.** `FeedTest.aStandbyThatOnlyAcknowledgesHasConfirmedNoRevocation`.

**Cost.** Until both sites are upgraded, `revoke` is recorded, but fails and names the standby.
