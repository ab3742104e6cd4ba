# A half-copied `ca.crt` with two authorities is accepted

**Group.** A library or the system did something unexpected.

**Found by** a model tester, by reading, before 0.4.0.

**How it showed.** A file with one whole certificate and the start of another was loaded without a word, so only the first would be trusted.

**Cause.** Netty takes the whole certificates of a file and passes over the rest.

**Fix.** A `ca.crt` or `tls.crt` whose last certificate has no end is unusable, so a running process keeps its earlier files. A cut exactly between two
certificates leaves a valid file, and can't be seen.

**What failed.** A second model tester showed that the first form refused whole files with a line of dashes or a comment after the last certificate, and missed a cut after a byte-order mark.
Only a last line with no end may now be the start of a marker.

**Test.** `TlsTest.aFileOfTwoAuthoritiesThatIsHalfCopiedIsNotTaken`, and `textAfterAWholeCertificateIsNoCut`, which fails with the first form.

**Cost.** A process no longer starts with such a file, and says why.
