#!/usr/bin/env bash
# A row is used as a queue, and a hold keeps its deleted columns. A serializable transaction lists its first live column
# and deletes it, while a producer appends to the row's tail. No fault, and default settings.
# Right: nothing that it listed has changed, so it commits, as the same transaction does with snapshot isolation.
# Wrong: its commit holds its locks for the whole timeout and then fails.
# CONTROL_RUN=1 deletes as many columns, but in another row.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/client-lib.sh"
MEMORY=1GiB cluster 1 --replicas 1
$L hold create nightly --for 1h >/dev/null || finish 2 "no hold"
program QueueHead "$LHSTORE_CLUSTER" "$([ -n "${CONTROL_RUN:-}" ] && echo other || echo queue)"
results 290 QueueHead
((failed)) && finish 1 "behind $dead deleted columns, a serializable commit whose listing was unchanged failed after $slowest ms"
((dead >= 2000000)) || finish 2 "only $dead columns were deleted in time"
finish 0 "behind $dead deleted columns every commit went through, the slowest in $slowest ms"
