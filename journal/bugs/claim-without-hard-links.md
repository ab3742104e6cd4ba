# Two backups claim one place where there are no hard links

**Group.** Late, repeated or concurrent work.

**Found by** a model, by reading 0.3.0.

**How it showed.** It was not seen on a real file system. Two rivals could both be told that they had a name, and the later replaced the file of the earlier.

**Cause.** Without links, a claim looked for the name and then moved its file there.

**Fix.** `LinklessClaim` renames a folder that holds the file, which fails if another's is there. Every rival then publishes the winner's bytes, so a winner's death blocks nobody.
An S3 server that ignores `If-None-Match` is still outside what the manual allows.

**Test.** `LinklessClaimTest`, which fails with the plain move. It calls the class directly, on a file system that has links.

**Cost.** A few more syncs for each of three small files, on such file systems alone.
