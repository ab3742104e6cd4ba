#!/usr/bin/env bash
# A serializable `transact` gets 10,000 keys, works for half a second and writes their total. Four other threads update
# one of those keys each every 100 ms. Three nodes, no fault, and default settings.
# Right: fast transactions can't starve a slow one, so it commits within its 30 s.
# Wrong: it runs again and again, and fails with a conflict.
# CONTROL_RUN=1 has 4,000 keys, on all of which it may take turns.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/client-lib.sh"
cluster 3
program SlowReport "$([ -n "${CONTROL_RUN:-}" ] && echo 4000 || echo 10000)"
results 120 SlowReport
((rate >= 3)) || finish 2 "the other threads made only $rate updates a second"
((failed)) && finish 1 "beside $rate updates a second, the slow transaction ran $runs times in $took ms and never committed"
finish 0 "beside $rate updates a second, the slow transaction committed at its run $runs, after $took ms"
