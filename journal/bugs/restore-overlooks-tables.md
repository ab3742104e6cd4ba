# A restore overlooked tables in two places

**Group.** A rule missed a path or another feature.

**Found by** a model that tested tables, before the release.

**How it showed.** By reading. A restore into a cluster with keys only in tables closed its buckets before it failed. And after a restore, a program with a table that the backup lacked waited out its timeout at every call.

**Cause.** The command's look for keys scanned only the default table. And an id above the catalog's highest passes for news that the node has yet to hear.

**Fix.** The look is at all tables. A restore or a promotion raises the highest serial to its own timestamp, so older ids are gone. A table from a standby's last seconds of lag is still waited for. `TablesTest` and `TableFaultsTest` show both.
