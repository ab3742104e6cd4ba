#!/usr/bin/env bash
# No fault. A hold has kept a timestamp beyond the retention time. A program opens a snapshot at it, reads, releases the hold
# and goes on reading the open snapshot. Control: it waits 2 s before it releases the hold.
# Right: the open snapshot stays readable.
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
cluster 3 --retention 5s
program HoldThenSnapshot "$LHSTORE_CLUSTER" "$((${CONTROL_RUN:-0} * 2000))"
results 170 HoldThenSnapshot
verdict="$old of $((good + old)) open snapshots were too old within 3 s of the release of their hold"
((old == 0)) || finish 1 "WRONG: $verdict"
finish 0 "RIGHT: $verdict"
