#!/usr/bin/env bash
# A snapshot with queued additions is exported in four parts, which are imported one by one into a new cluster whose combiner
# has a worker. Right: the numbers add up to 1,100, as in the first cluster. Control: the same lines in one import.
. "$(dirname "$0")/../lib/lib.sh"; . "$FAULTS/client-lib.sh"
cluster 1 --replicas 1
start new "$(at 2)" "$(at 2)"; $L init --cluster "$(at 2)" --replicas 1 >/dev/null || finish 2 "init failed"
program ImportedParts fill "$(at 1)"; says 60 ImportedParts filled
ts=$($L hold create move --for 1h)
for i in 1 2 3 4; do $L export "$D/part$i" --at "$ts" --part $i/4 || finish 2 "export failed"; done
program ImportedParts work "$(at 2)"; PID[worker]=${PID[ImportedParts]}; says 60 ImportedParts working
if [ -n "${CONTROL_RUN:-}" ]; then cat "$D"/part? | $L import - --cluster "$(at 2)" || finish 2 "import failed"
else for i in 1 2 3 4; do $L import "$D/part$i" --cluster "$(at 2)" || finish 2 "import failed"; done; fi
program ImportedParts sum "$(at 2)"; results 60 ImportedParts
((sum == 1100)) || finish 1 "WRONG: the numbers add up to $sum, not 1100"
finish 0 "right"
