# A large backlog whose runs all failed looked young

**Group.** A record was missing or forgotten.

## Found by

A model tester, on 0.3.0.

## How it showed

After 130 s without a commit, `AGE` was 2 to 3 s and `status --check` passed. Keys were tried 10,000 times a second.

## Cause

Resting keys were spilled first, and came back at once as new triggers.

## Fix

A row of [the shelf](../shelf.md) keeps its age. A lap that sent failing keys back is followed by a rest, which doubles up to 30 s.

## Test

With the shelf left unused, `ShelfFaultsTest.keysThatFailKeepTheirAgeAndRestAndLetOthersThrough` fails.

## Cost

That of [the shelf](../shelf.md): a new log command and a new kind of row, from feature level 4. Speed was not measured. Sound keys that are on the shelf among many failing ones wait out that rest too.
