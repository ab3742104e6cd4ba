# With a noexec or full temporary folder, systemd never hears of the node

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.3.0.

**How it showed.** The node listened, but never sent `READY=1`.

**Cause.** Netty could not load epoll from that folder, and the word to systemd needs it. The node moved Netty's folder only if it was not writable.

**Fix.** Netty unpacks its library where RocksDB's has just worked: the temporary folder, or else the data folder.

**Test.** `StartTest.withNoTemporaryFolderANodeStartsAndTellsSystemd` with `/proc`, which to root looks writable, timed out without the fix. On real mounts of both kinds the node now says that it is ready.

**Cost.** None.
