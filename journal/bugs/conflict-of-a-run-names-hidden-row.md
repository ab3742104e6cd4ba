# A failed run showed a limited certificate another team's row

**Group.** A rule missed a path or another feature.

**Found by** a tester (a model), on a real node.

**How it showed.** A worker with all rights ran an observer for one team's key, and met a conflict on another team's. `observers` showed the first team "conflict with another transaction on (b:hidden-name, count)".

**Cause.** Nodes searched texts for `row "`, which is how they write a row's name themselves. An exception can write it in any way.

**Fix.** A certificate that does not read all rows gets no text that comes from an exception: neither a run's failure, nor a job's failure or trouble. The same list hides the URLs of backups and restores, which every client could see, and the path of a standby's key.
Changing how the library writes keys would have left the applications' own messages.

**Cost.** A limited team sees which of its keys fail and how often, but must ask its worker or an operator why.

**Test.** `RightsTest.noExceptionsTextAndNoBackupsPlaceIsShown`.
