# A recovery could leave a notification on the shelf for ever

**Group.** A rule missed a path or another feature.

## Found by

A model, by reading.

## How it showed

In a unit test only. A survivor's log ended with the commits of a primary and a secondary, and an order to take the primary's row back from the shelf.

## Cause

Salvage leaves a primary's commit out, so its row was never written, and later rows got other serials. The order still counted that row as taken. The count reached 0 with the secondary's row on the shelf, and nobody looked there again.

## Fix

From the first commit that it leaves out, salvage takes back only older rows, and skips surveys and discards, which the next leader repeats. A later row whose run is also in that end of the log may run again.

## Test

`SalvageTest` found a count of 0 without the fix.

## Cost

None.
