#!/usr/bin/env bash
# `run(name, Integer.MAX_VALUE, function)` is accepted, counts as a worker, and never takes any work: its arithmetic overflows.
# Right: the page is handled, or the call is refused. Control: a concurrency of 64.
. "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/client-lib.sh"
cluster 3
program StuckWorkers run $([ -n "${CONTROL_RUN:-}" ] && echo 64 || echo 2147483647)
results 60 StuckWorkers
((idle)) && finish 0 "RIGHT: the page was handled, or the worker refused"
finish 1 "WRONG: the worker handled nothing in 15 s, with no error"
