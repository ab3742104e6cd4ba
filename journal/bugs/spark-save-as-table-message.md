# Spark's `saveAsTable` asked for the option that it was given

**Group.** A report or advice was wrong.

## Found by

A model that tested 0.7.0 as a user.

## How it showed

With `.option("table", "pages")`, it failed with "name lhstore's table with the option 'table'".

## Cause

Spark gives the new table of its catalog none of the writer's options. The source sees the same as for a `CREATE TABLE` that lacks them.

## Fix

The message says that `saveAsTable` is not supported, and names `save()` and `CREATE TABLE … OPTIONS`.

## Test

`SnapshotsTest.saveAsTableIsRefusedForTheRightReason`.

## Cost

None.
