# A killed `expire set` left no rule

**Group.** Late, repeated or concurrent work.

## Found by

A model tester, on 0.3.0.

## How it showed

The command was killed while it replaced a rule. Nothing expired any more.

## Cause

It stopped the old rule, waited about 4 s for its lease, and only then submitted the new one.

## Fix

From feature level 4, one change of the table stops the old rule and records the new one.

## Test

`OrderFaultsTest.oneOrderReplacesARule`. Without the fix, the new rule was not recorded.

## Cost

The new rule may begin while the lease of the old one runs out. `expire set` still returns only after that.
