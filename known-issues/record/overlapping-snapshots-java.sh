#!/usr/bin/env bash
# No fault. One Java Store opens 1,000 snapshots, and then reads and closes one every 40 ms, oldest first. Control: newest first.
# Right: no open snapshot becomes too old.
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
cluster 3 --retention 5s
program SnapshotQueue "$LHSTORE_CLUSTER" "${CONTROL_RUN:-0}"
results 150 SnapshotQueue
((stall < 5000)) || finish 2 "the program itself was paused for $stall ms"
verdict="$old of $((good + old)) open snapshots were too old, with no fault (longest step of the client $stall ms)"
((old == 0)) || finish 1 "WRONG: $verdict"
finish 0 "RIGHT: $verdict"
