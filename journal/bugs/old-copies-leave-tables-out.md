# A backup or a standby of 0.6.0 left tables out, and looked whole

**Group.** Two releases met.

**Found by** a model that tested tables, before the release.

**How it showed.** 0.6.0's `backup` to a folder, its standby and its `verify` all read only the default table, and report success.

**Cause.** A scan that names no table is of the default one, as programs need. The tools that must see everything sent just that.

**Fix.** The nodes can tell those tools from programs.

- Only a backup sets `filter.dated`, an incremental one in its first request, and only `verify` asks for digests. Both are refused without `all_tables` if the snapshot has a table.
- A standby's requests look like any reader's, but its feed has a name of its own, and a new standby marks that. While a feed lacks the mark, no table can be created. While there is a table, no such feed can. Ending the feed instead would have cost the operator a standby.
- A backup's plan says that it has all tables. 0.6.0 can't read such a plan, and 0.7.0 resumes no other where there are tables, since it would have lost the tables of its observers.

`TableFaultsTest` and `TablesTest` show these. The real 0.6.0's `backup`, `backup --since`, `verify` and `standby start` were refused too. A backup to a URL is the nodes' work, and was always whole.
