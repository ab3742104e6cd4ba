# `backup link/../x` took another folder than other programs do

**Group.** Input was misread or not checked.

**Found by** a model, by reading.

**How it showed.** The command took `x` beside the link, and the shell `x` beside the link's target.

**Cause.** The path was normalized as text.

**Fix.** A path that leads through a symbolic link is left to the file system. A local cluster resolves such a link itself, since it finds its nodes by the text of their folders; `LocalClusterTest` failed without that.

**Test.** `BackupPlaceTest`, which checks the URL that the command makes.

**Cost.** None.
