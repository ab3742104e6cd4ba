#!/usr/bin/env bash
# 64 threads list the first ten columns of a row every 100 ms, while one ordinary transaction writes 100,000 one-byte
# columns to it. A third client updates other rows. Three nodes, no fault, and default settings.
# Right: the transaction commits, and the third client goes on.
# Wrong: nodes stop answering anybody, and the commit fails or an update of another row waits for 15 s or more.
# CONTROL_RUN=1 lists another row.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/client-lib.sh"
cluster 3
program Pollers 100000 "$([ -n "${CONTROL_RUN:-}" ] && echo other || echo inbox)"
results 280 Pollers
grep -h "is DOWN" "$D"/n?.log | sort
saw="the commit took $took ms (failed=$failed); $updates_failed updates of other rows failed, and the slowest took $update ms"
((failed || updates_failed || update >= 15000)) && finish 1 "$saw"
finish 0 "$saw"
