#!/usr/bin/env bash
# One node. An application first uses a class of the Java client while its heap is full, and again when it has room.
# Right: the second use works.
. "$(dirname "$0")/../lib/lib.sh"

export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at 1)
start n1 "$(at 1)" "$LHSTORE_CLUSTER"
$L init --timeout 60s --replicas 1 >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"
"$JAVA_HOME/bin/javac" -proc:none -cp "$JAR" -d "$D/classes" "$HERE/FirstUseOnFullHeap.java" || finish 2 "javac failed"
# After many collections in vain, the overhead limit may refuse memory even though the heap has room again.
"$JAVA_HOME/bin/java" -Xmx40m -XX:+UseG1GC -XX:-UseGCOverheadLimit -cp "$D/classes:$JAR" FirstUseOnFullHeap "$LHSTORE_CLUSTER" >"$D/out" 2>&1
grep -q 'it counts' "$D/out" && finish 0 "RIGHT: the second use works"
failure=$(grep -m 1 -o 'Could not initialize class.*' "$D/out") || finish 2 "NOT REACHED: $(head -4 "$D/out" | xargs)"
finish 1 "WRONG: $failure"
