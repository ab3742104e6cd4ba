#!/usr/bin/env bash
# One serializable transaction appends 1,000 batches of 100 one-byte columns to a row. Before each batch it lists the row
# from the batch's first column, to see that nothing is there. That is 1,000 listings and 100,000 keys, within the limits.
# A second client updates unrelated rows. Three nodes, no fault, and default settings.
# Right: it commits, or is refused at once, and the other client goes on.
# Wrong: one node after another stops answering anybody, the commit fails, and the other client waits for 10 s or more.
# CONTROL_RUN=1 makes the same listings in another row.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/client-lib.sh"
cluster 3
program Appender "$([ -n "${CONTROL_RUN:-}" ] && echo other || echo log)"
results 280 Appender
grep -h "is DOWN" "$D"/n?.log | sort
((others_failed || slowest >= 10000)) &&
  finish 1 "beside one serializable commit (failed=$failed, $took ms), $others_failed updates of other rows failed, and the slowest took $slowest ms"
((failed && took >= 10000)) && finish 1 "the commit failed after $took ms"
finish 0 "the transaction ended in $took ms (failed=$failed), and the slowest update of another row took $slowest ms"
