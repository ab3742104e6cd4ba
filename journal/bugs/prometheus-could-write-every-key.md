# The manual gave Prometheus a certificate that could write every key

**Group.** A rule missed a path or another feature.

**Found by** a model, in a review of 0.6.0.

**Cause.** `certs` made only `client` for everything that is no node or operator. A certificate without rows existed, but took a second command, which the example for Prometheus did not use.

**Fix.** `certs` also makes `monitor`, which reaches no row, and the manual's examples use it. It is an ordinary limited certificate, so nodes of 0.6.0 take it too.

**Test.** `LimitedClientsTest.theMonitorsCertificateShowsMetricsAndReachesNoKey`.
