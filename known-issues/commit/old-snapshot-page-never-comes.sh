#!/usr/bin/env bash
# A snapshot is open. Afterwards 12,000 new columns of a row are written a few hundred times. The writing stops, and the
# snapshot lists that row and scans the store. No fault, and default settings.
# Right: both give the one key that the snapshot has, however many pages that takes.
# Wrong: one of them asks for the same page until its timeout, on an idle cluster.
# CONTROL_RUN=1 reads a new snapshot instead.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/client-lib.sh"
MEMORY=1GiB cluster 1 --replicas 1
program OldPage "$LHSTORE_CLUSTER" "$([ -n "${CONTROL_RUN:-}" ] && echo new || echo old)"
results 290 OldPage
((failed == 0)) || finish 1 "after $rounds rounds of writes, $failed of 2 reads of the open snapshot timed out"
((rounds >= 200)) || finish 2 "only $rounds rounds were written in time"
finish 0 "after $rounds rounds of writes every read ended, the slowest in $slowest ms"
