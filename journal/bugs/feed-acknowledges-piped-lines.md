# `changes --feed` lost the lines that nobody took from its pipe

**Group.** A library or the system did something unexpected.

**Found by** its author, a model, who gave it a caveat and the option `--no-ack`.

**How it showed.** The command wrote a line into a pipe that was never read, and exited 0. The feed did not give that change again.

**Cause.** It acknowledged what it had written. A write to a pipe succeeds as soon as the kernel has the bytes.

**Fix.** The command leaves the feed where it is. `--ack` moves it, and is refused unless the output is a file, which is synced first. After a pipe, `feed ack` does that.
To acknowledge unasked for files alone lost: a second run with `>` would overwrite lines that never come again.

`feed ack` had a like default: a reader of one part who left out `--part` acknowledged the other readers' rows too. That option is now required.

**Test.** `FeedTest.linesThatNobodyTakesFromAPipeComeAgain` failed without the fix.
