# `changes --to` refused a cursor

**Group.** Input was misread or not checked.

## Found by

A model tester, on 0.3.0.

## How it showed

It exited 2, though the manual and the help allow the same forms as for `--from`.

## Cause

`--to` had the converter of the other commands.

## Fix

Both options share one, and the cursor's history is checked.

## Test

`ChangesTest.aCursorIsGoodOnlyInItsOwnHistory` got exit code 2 without the fix.

## Cost

None.
