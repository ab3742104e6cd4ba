#!/usr/bin/env bash
# One node. A live client keeps a lock, and a read of that key times out.
# Right: `status --check` fails, and does not only warn.
. "$(dirname "$0")/../lib/lib.sh"

export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at 1)
start n1 "$(at 1)" "$LHSTORE_CLUSTER"
$L init --timeout 60s --replicas 1 >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"
"$JAVA_HOME/bin/java" -cp "$JAR" "$HERE/StalledLock.java" "$LHSTORE_CLUSTER" >"$D/holder.log" 2>&1 &
PID[holder]=$!
within 60 grep -qx locked "$D/holder.log" || finish 2 "NOT REACHED: $(tail -1 "$D/holder.log")"
$L get other --timeout 7s >/dev/null 2>&1
$L status --check >"$D/status" 2>&1
code=$?
grep -q 'locks --abort' "$D/status" || finish 2 "NOT REACHED: status names no stalled lock"
((code == 0)) && finish 1 "WRONG: the check passes beside a lock that others wait for"
finish 0 "RIGHT: the check fails"
