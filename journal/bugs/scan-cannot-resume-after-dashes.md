# `scan` could not go on after a name that looks like an option

**Group.** Input was misread or not checked.

**Found by** a model tester, with an index of words. `scan` printed the column `--`, and refused it in `--after-column`.

**Cause.** The parser of the command line takes no value that looks like an option.

**Fix.** `--after-row` and `--after-column` take the next argument, whatever it is. To allow that for all options would turn a forgotten value into a wrong prefix for `delete`.
To escape a leading dash in the output would change what programs read.

**Test.** `WholeBackupTest.aScanGoesOnAfterAnyKeyAsItWasPrinted` has such a key now, and failed without the fix.

**Cost.** If the value of one of those two is forgotten, the next option is taken for it.
