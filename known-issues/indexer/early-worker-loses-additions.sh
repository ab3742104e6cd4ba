#!/usr/bin/env bash
# A snapshot with queued additions is exported in two files, which are imported into a new cluster. The combiner's worker is
# started between the two. Right: the numbers add up to 1,100, as in the first cluster. Control: it is started after both.
. "$(dirname "$0")/../lib/lib.sh"; . "$FAULTS/client-lib.sh"
cluster 1 --replicas 1
start new "$(at 2)" "$(at 2)"; $L init --cluster "$(at 2)" --replicas 1 >/dev/null || finish 2 "init failed"
program ImportedParts fill "$(at 1)"; says 60 ImportedParts filled
ts=$($L hold create move --for 1h)
for rows in combiner: page; do $L export "$D/$rows" --at "$ts" --row-prefix $rows || finish 2 "export failed"; done
load() { $L import "$D/$1" --cluster "$(at 2)" || finish 2 "import failed"; }
load combiner:
[ -z "${CONTROL_RUN:-}" ] || load page
program ImportedParts work "$(at 2)"; PID[worker]=${PID[ImportedParts]}; says 60 ImportedParts working
[ -n "${CONTROL_RUN:-}" ] || load page
program ImportedParts sum "$(at 2)"; results 60 ImportedParts
((sum == 1100)) || finish 1 "WRONG: the numbers add up to $sum, not 1100"
finish 0 "right"
