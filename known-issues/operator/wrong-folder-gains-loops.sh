#!/usr/bin/env bash
# Node 2 runs with --loops 2, and node 3 with --loops 1. Both are stopped, and node 2 is started on node 3's folder by mistake.
# It exits with 2, and says "Nothing was changed". Node 3 is then started as before.
# Right: "a node that is started with another's folder exits with 2 and changes nothing" (docs/operations.md), so node 3 returns.
# CONTROL_RUN=1 leaves the mistake out.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/recover-lib.sh"
export LHSTORE_CLUSTER=$(at 1 2 3)
two() { MEMORY=1536MiB start "$1" "$(at 2)" "$LHSTORE_CLUSTER" --loops 2; }
one() { start "n$1" "$(at "$1")" "$LHSTORE_CLUSTER" --loops 1; }
ended() { ! kill -0 "${PID[$1]}"; }
back_or_ended() { ended n3 || $L status --check; }

one 1; two n2; one 3
must $L init --timeout 120s
fill 100
lose 2 3
if [[ -z ${CONTROL_RUN:-} ]]; then
  two n3
  within 90 ended n3 || finish 2 "the wrong folder was not refused"
  tail -1 "$D/n3.log"
fi
two n2; one 3
within 120 back_or_ended || finish 2 "the cluster is not healthy"
ended n3 2>/dev/null && finish 1 "node 3 no longer starts: $(tail -1 "$D/n3.log" | sed "s|$D/||")"
finish 0 "node 3 is back"
