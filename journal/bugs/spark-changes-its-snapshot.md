# A Spark view, or a Spark Connect DataFrame, changed its snapshot

**Group.** A library or the system did something unexpected.

## Found by

A model that tested 0.7.0 as a user.

## How it showed

A temporary view of a table in Spark's catalog counted 1 record, and 2 after a write. So did one `load()` of a Spark Connect client, with 40 other queries in between.

## Cause

The snapshot is a field of the table object. Spark looks a view's tables up again for each query. A Connect server plans a read again once it has left its cache.

## Fix

Both are refused unless there is a `hold`, and the message names what works. An attempt to keep the view's snapshot [gave other wrong answers](../spark.md#views-and-spark-connect). A temporary view of a permanent view still changes.

## Test

`SnapshotsTest`: `aTemporaryViewOfACatalogsTableNeedsAHold`, `aFrameOfACatalogsTableIsRefusedAsAView` and `aLoadThroughSparkConnectNeedsAHold`. The last calls from a stand-in in the server's package: no real Connect server was run. `aTemporaryViewOfAPermanentViewKeepsItsSnapshot` is expected to fail.

## Cost

Programs that made such a view, or called `load()` through Spark Connect, must change, even if they read only once.
