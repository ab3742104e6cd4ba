#!/usr/bin/env bash
# A worker (function of 0.3 s, timeout of 120 s) is paused for 40 s during its turn on a hot key, resumes, and is killed in its next run.
# Right: the key's other writers go on within seconds of its death. Control (CONTROL_RUN=1): it is killed in its turn with no pause before.
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
LHSTORE_CLUSTER=$(at 1)
export LHSTORE_CLUSTER
start n1 "$(at 1)" "$(at 1)"
$L init --replicas 1 --timeout 60s >/dev/null || finish 2 "init failed"
program DeadTurn "$D"; says 60 DeadTurn ready
first=STOP; [ -z "${CONTROL_RUN:-}" ] || first=KILL
"$JAVA_HOME/bin/java" -cp "$JAR:$D/classes" DeadTurn "$D" $first >"$D/worker.out" 2>&1 & PID[worker]=$!
says 60 worker "run 2"
if [ $first = STOP ]; then sleep 40; kill -CONT "${PID[worker]}"; says 20 worker "run 3"; fi
wait "${PID[worker]}" 2>/dev/null; unset 'PID[worker]'; sleep 1; touch "$D/stop"
results 90 DeadTurn
finish $((failed > 0 || gap > 10000)) "the key took no commit for $gap ms, and $failed transactions timed out"
