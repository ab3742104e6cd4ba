#!/usr/bin/env bash
# A bad release throws for every key, and the backlog is large enough to spill. Resting keys are spilled, and come back at once
# as new triggers, which resets their age and their rest. So `status --check` says healthy although nothing has been handled for
# over two minutes, and the keys are retried without a pause.
# Right: the check fails. Control: a backlog that fits in memory.
. "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/client-lib.sh"
cluster 3
program FailingBacklog $([ -n "${CONTROL_RUN:-}" ] && echo 1000 || echo 10000)
says 60 FailingBacklog written
sleep 130
$L observers | head -2 | cut -c1-100
$L status --check >"$D/status"; status=$?
head -1 "$D/status"; tail -2 "$D/FailingBacklog.out"
age=$($L observers | awk '$1 == "parse" { print $4; exit }')
verdict="no run has committed for 130 s; AGE is $age, and status --check exits $status"
((status == 1)) && finish 0 "RIGHT: $verdict"
((status == 0)) || finish 2 "$verdict"
finish 1 "WRONG: $verdict"
