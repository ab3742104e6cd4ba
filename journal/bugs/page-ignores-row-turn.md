# An import wrote to a row whose turn a serializable reader had

**Group.** A rule missed a path or another feature.

**Found by** reading [pages](../import.md) beside [serializable transactions](../serializable.md), which were written at the same time.

**How it showed.** A page's key was committed while another transaction had the turn on its row. No answer was wrong, but a slow listing of a row that an import kept filling could fail its check every time.

**Cause.** A page leaves out the keys that have a cell, which covers a key's own turn. A row's turn is on another key, and only prewrites asked for it.

**Fix.** A page leaves that row's keys out too. The importer writes them by a transaction in the end.

**Test.** `ImportFaultsTest.aRowWhoseTurnASerializableReaderHasIsLeftOut`, which failed before.
