#!/usr/bin/env bash
# A combiner chooses the size of a fold, 5,000 keys or more, and never makes it smaller. A listener that writes 20 keys for
# each change works until one second brings that many keys. That fold then breaks the limit of a transaction at every try.
# Right: the additions are folded. Control: the listener writes 2 keys for each change.
. "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/client-lib.sh"
cluster 3
program StuckWorkers fold $([ -n "${CONTROL_RUN:-}" ] && echo 2 || echo 20)
results 120 StuckWorkers
((idle)) && finish 0 "RIGHT: the additions were folded"
grep -q LimitExceeded "$D/StuckWorkers.out" || finish 2 "the fold was only slow"
finish 1 "WRONG: the fold fails with LimitExceededException at every try"
