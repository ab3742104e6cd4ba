#!/usr/bin/env bash
# One ordinary condition: the client's link to the nodes carries 16 Mbit/s. Nothing is lost, and no process is paused.
# A lone writer commits 128 pages of 64 KiB in as many rows. These 8 MiB take 4.2 s to send, of a timeout of 30 s.
# Control: the same link and the same bytes as one value, so that no lock is waiting while they are sent.
# Right: the live owner is not rolled back, and commits.
if [ -z "${IN_NAMESPACE:-}" ]; then IN_NAMESPACE=1 exec unshare --net "$0" "$@"; fi
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
: "${RATE:=16mbit}"
# The nodes are on this side of a veth pair, and the client is on the other.
unshare --net sleep 200 & PID[far]=$!
within 5 sh -c "[ \"\$(readlink /proc/${PID[far]}/ns/net)\" != \"\$(readlink /proc/self/ns/net)\" ]"
far() { nsenter --net="/proc/${PID[far]}/ns/net" "$@"; }
{ ip link set lo up && ip link add near type veth peer name far netns "${PID[far]}" && ip addr add 10.77.0.1/24 dev near &&
  ip link set near up && far ip addr add 10.77.0.2/24 dev far && far ip link set far up &&
  far tc qdisc add dev far root tbf rate "$RATE" burst 64kb latency 20ms; } || finish 2 "no slow link could be made"
export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at 1 2 3 | sed 's/127.0.0.1/10.77.0.1/g')
for k in 1 2 3; do start "n$k" "10.77.0.1:$((PORT + k))" "$LHSTORE_CLUSTER" --insecure; done
$L init --timeout 60s >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"
"$JAVA_HOME/bin/javac" -nowarn -proc:none -d "$D/classes" -cp "$JAR" "$HERE/SlowWriter.java" || finish 2 "it did not compile"
far timeout 120 "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  -cp "$JAR:$D/classes" SlowWriter "$LHSTORE_CLUSTER" "${CONTROL_RUN:-0}" >"$D/SlowWriter.out" 2>&1
results 1 SlowWriter
verdict="a lone, live writer ran its function $runs times in $seconds s, and committed $committed times"
((runs == 1 && committed == 1)) || finish 1 "WRONG: $verdict"
finish 0 "RIGHT: $verdict"
