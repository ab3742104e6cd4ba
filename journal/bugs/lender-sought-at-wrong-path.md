# Borrowed notifications were sought at the wrong S3 path

**Group.** Input was misread or not checked.

**Found by** a model, by reading, before the release. It was shown in memory, and not on a server.

**How it showed.** At a place such as `s3://bucket/a//live`, no point found the earlier file from which it would [borrow](backlog-fills-place.md), so each stored the whole backlog. Points that were copied to such a place could not be restored.

**Cause.** The other point's URL was made as a file's path, in which two slashes are one. In S3 they are not.

**Fix.** Only the URL's last name is replaced.

**Test.** `LoansTest`, whose place now has two slashes. All its cases fail without the fix.
