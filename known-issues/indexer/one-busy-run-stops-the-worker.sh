#!/usr/bin/env bash
# One page sends an observer's function into a loop that uses the processor (a regular expression that backtracks). Runs are on
# virtual threads, which nothing preempts, and the key is tried again after each deadline. After as many tries as the worker has
# cores (2 here), no run of any observer starts in that process again. The manual: "keeps only its thread", "other keys go on".
# Right: the other pages are parsed. Control: the bad run blocks for ever, ignoring the interrupt too, without the processor.
. "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/client-lib.sh"
cluster 3
JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=2 program SpinningRun ${CONTROL_RUN:+block}
results 90 SpinningRun
$L observers | head -5
verdict="$parsed of 100 good pages were parsed within 25 s, beside one bad page and with a deadline of 2 s"
((parsed == 100)) && finish 0 "RIGHT: $verdict"
finish 1 "WRONG: $verdict"
