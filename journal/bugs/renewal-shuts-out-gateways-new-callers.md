# In the middle of a renewal, a gateway shut out new callers

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes of 0.7.0.

**How it showed.** While the gateway's folder had the new certificate and the old key, a caller that it had not met got 503.

**Cause.** `Tls.onBehalfOf` read the folder anew, with no earlier files to fall back on.

**Fix.** It begins with the credentials that are in use.

**Test.** `GatewayOutageTest.itServesANewCallerInTheMiddleOfARenewal`.
