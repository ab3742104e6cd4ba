# A worker with a renewed certificate never used its agent again

**Group.** A rule missed a path or another feature.

**Found by** a tester (a model), on a real node and agent.

**How it showed.** After a new certificate was issued and the old one revoked, a Java worker went directly for good, and the agent counted a detour every second.

**Cause.** The node closed only the worker's route. Each new route went over the same connection to the agent, under the certificate of its handshake. Python opens a connection for each route, and was right.

**Fix.** When a route is refused and its certificate has changed, the worker connects to the agent anew. Doing so at every renewal would have all workers of a machine connect at once, for nothing.

**Cost.** The files are read once for each refused route.

**Test.** `LinkTest.aWorkerShowsItsAgentItsNewCertificateOnceTheOldIsRevoked`.
