# No right was for the default table alone

**Group.** A rule missed a path or another feature.

**Found by** a model that tested tables, before the release.

**How it showed.** `certs --read-table default` was refused, so a program that needed all of today's keys had to be given every table.

**Cause.** The default table's empty prefix and the right to everything were the same empty scope.

**Fix.** The first is now written like a named table's, with the id 0. Existing certificates keep their meaning. `TableKeysTest` and `TablesTest.aCertificateReachesOneTable` show it.
