# 0.6.0's Python combiner dropped additions to a table

**Group.** Two releases met.

**Found by** a model that tested tables, before the release.

**How it showed.** One transaction added to 620 keys of a table. A worker of 0.6.0 then emptied the queue with no error, and no number changed.

**Cause.** It reads the table's flag as part of the row's length, which makes that over 32 KiB. In a record that long it finds a column's length, reads the amount beyond the end as 0, and deletes the record.

**Fix.** A record with additions to a table stays below 32 KiB. The old worker then always fails, which `observers` shows, and a new one folds the record. `TablesTest` and `test_tables.py` check the length.
