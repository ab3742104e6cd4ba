# The launcher and the commands

## A build is a folder that never changes

`bin/lhstore` rebuilds when the sources change, perhaps while nodes run from the previous build, and a JVM reads its jars
lazily. So each build is copied to a new folder, with libraries hard-linked, and one symbolic link is switched. A file lock
makes simultaneous callers wait for one build. Building in a private copy of the sources needs no lock, but is never
incremental, and leaves no client jar in `client/target`.

Maven does not recompile when only the compiler's options change, so classes from a `-Dquick` build would pass the lint
unseen. That is why `bin/test` cleans first.

## Start-up

Five `get` commands in a row, on a machine at a load of 60 to 80, so only the ratios mean much:

| variant | user CPU, seconds, each run | kept |
|---|---|---|
| picocli reads all commands | 6.0, 5.5 | |
| + dynamic class archive, trained on `get` | 4.2, 4.0 | no |
| + ahead-of-time cache, trained on `get` | 4.1, 4.4 | no |
| + ahead-of-time cache, trained on `--help` | 5.4, 5.6 | no |
| picocli reads all commands (a later series) | 5.6, 5.9, 5.5 | |
| picocli reads only the named command | 4.8, 4.5, 4.8 | yes |

The guess was that the ahead-of-time cache would remove most of the time. It removed a quarter, for 6.5 s and 29 MB more on
each build, and only when trained against a live cluster, which a build doesn't have. The dump skips picocli's classes as
too old.

## `txn` commits only at `commit`

Committing at the end of the input is shorter to type. But a producer that dies half way also ends the input, and half of
its writes would then commit as if they were all.

## Found by using it as a newcomer

- The JVM decodes each bad byte of an argument to U+FFFD, so `get $'\xfe'` returned what `put $'\xff'` had written. Such
  arguments are refused now.
- The client depended on the SLF4J API without using it, which made Netty print three warnings in the README's program.
- The demo's first bucket size gave 1,515 splits in 25 s, while old versions counted towards a bucket's size. Eight times
  that size then needed 150 s for 50 splits, when the file had come to grow only by its new pages. The size now follows the
  demo's rate.
