# A deletion without a prefix emptied a table

**Group.** Input was misread or not checked.

**Found by** a model tester, on real processes. `delete --table pages --with-recipes`, as from a script whose prefix was not set, deleted all 1,000 keys.

**Cause.** The command took "some option of a sweep is given" for "a prefix is given". That was also true of `--with-recipes` and `--dry-run`.

**Fix.** It asks for a prefix alone. `rewind` and `expire set` take a whole table by design, with or without those options.

**Test.** `SweepCommandsTest`, which failed without the fix. It costs nothing.
