# Replicas without data passed requests among themselves

**Group.** No way round a silent node or a cut link.

## Found by

A model, during other fault tests.

## How it showed

Thousands of refused third forwards, and errors that said "the layout changed under the request" though nothing had changed.

## Cause

A node that the table names as a replica, but which has no data, forwarded to the first other replica, which did the same.

## Fix

Such a node refuses a forwarded request, and says that it has no copy. The sender tries the next replica next time.

## Test

`LinkFaultsTest.replicasWithoutDataDoNotPassARequestAmongThemselves`. Without the fix, the refusal blamed the layout.

## Cost

A request that reaches such a node by a forward is sent again. Not measured.
