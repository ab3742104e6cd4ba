#!/usr/bin/env bash
# ONE call of a combiner's listener hangs and ignores the interrupt (CompletableFuture.join). The manual says that after the
# deadline of two minutes it "keeps only its thread". But it keeps its queue's lock, so this worker never folds that queue
# again, and the folds that wait for the lock take all of its places, which stops the other queues too.
# Right: everything is counted soon after the deadline. Control: the hung call heeds the interrupt.
. "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/client-lib.sh"
cluster 3
program StuckFold ${CONTROL_RUN:+heed}
results 170 StuckFold
$L observers
verdict="$counted of $added additions were counted $seconds s after one listener call hung"
((counted == added)) && finish 0 "RIGHT: $verdict"
finish 1 "WRONG: $verdict"
