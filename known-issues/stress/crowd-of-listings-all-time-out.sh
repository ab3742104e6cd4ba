#!/usr/bin/env bash
# 300 threads each list ten columns of a row, once, in a snapshot from just before 20,000 columns were written to it.
# That is what a row's pollers do when they have waited for one large commit. One node, no fault, and default settings.
# Right: they wait their turn, and are answered as soon as they would be four at a time.
# Wrong: most of them time out after 30 s, while the node's readers are busy.
# CONTROL_RUN=1 makes the same 300 listings four at a time.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/client-lib.sh"
cluster 1 --replicas 1
program Crowd "$([ -n "${CONTROL_RUN:-}" ] && echo 4 || echo 300)"
results 280 Crowd
saw="$failed of 300 listings failed, in $took ms; a listing of an empty row afterwards took up to $afterwards ms"
((failed >= 150)) && finish 1 "$saw"
finish 0 "$saw"
