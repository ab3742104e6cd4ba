# Only 256 certificates could be revoked

**Group.** Memory or size had no bound.

**Found by** reading. A company with a certificate for each of 2,000 workers would meet it within a year, and could then only replace its authority.

**Cause.** The list is in the table's parameters, which every delta carries to every node and client. The limit kept deltas small.

**Fix.** From feature level 7, a delta leaves out a list of over 256 that its receiver has already, and says so (`Layout.abridged`). So does the control group's own log. Within a generation the list only grows, so its length tells whether it has changed.
Shorter lists travel as before, so a client of 0.6.0 sees no change until there are more than it could have had.

Pages for the list were the first plan. They would have been a third kind of page, and 100,000 serial numbers fit on the first one in 3.5 MB. That is the limit now.

**A trap.** A standby asks its source for "all since the highest version", to get the header alone. The first draft took that for a copy that knows the list, and the standby would have lost the revocations.

**Test.** `RevocationFaultsTest.anyNumberOfCertificatesCanBeRevoked` was expected to fail before. `aLongListTravelsOnlyWhenItChangesAndReachesEverybody` has 20,000, a node that was away, a restart of all, and a standby.

**Cost.** Each revocation still sends the whole list once to every node and to each client that follows the table: 340 KB at 10,000.

**Checked by another model** on real processes with TLS. With 30,002 revoked, a restarted node and a standby refused the first and the last, and let another in. The command of 0.6.0 still read a key and the status.
