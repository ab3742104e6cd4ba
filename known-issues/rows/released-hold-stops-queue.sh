#!/usr/bin/env bash
# A row is used as a queue, and 15 million of its columns are deleted under a hold, as in a day at 170 a second.
# Its head is listed in milliseconds. Then the hold is released, while one worker appends and asks for the head twice a second.
# There is no fault and no other load. The settings are the defaults of a machine with 32 GiB and eight cores.
# Right: it gets the head.
# Wrong: a listing fails after 30 s.
# CONTROL_RUN=1 keeps the hold.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/client-lib.sh"
export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at 1)
MEMORY=8GiB start n1 "$(at 1)" "$LHSTORE_CLUSTER" --loops 1
$L init --timeout 90s --replicas 1 >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"
$L hold create nightly --for 1d >/dev/null || finish 2 "no hold"
awk -v items="${ITEMS:-15000000}" 'BEGIN { for (i = 0; i < items; i++) printf "{\"row\":\"queue\",\"column\":\"%012d\",\"deleted\":true}\n", i }' |
  $L import - >"$D/import.log" 2>&1 || finish 2 "the import failed: $(tail -1 "$D/import.log")"
echo "imported after $SECONDS s"
sleep 45
program QueueAfterHold 200 "$([ -n "${CONTROL_RUN:-}" ] && echo keep || echo release)"
results 400 QueueAfterHold
$L status | grep '^health'
((failed == 0)) || finish 1 "$failed listings of the queue's head failed after 30 s each"
finish 0 "the head always came, at the latest after $slowest ms"
