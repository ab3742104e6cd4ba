#!/usr/bin/env bash
# nodes at the peak) and "move" (a fourth node joins and node 1 is drained). Then: no node ended, health, every commit whole.
. "$(dirname "$0")/../lib/lib.sh"; . "$FAULTS/client-lib.sh"
FAULT=${FAULT-restart move}; [ -z "${CONTROL_RUN:-}" ] || FAULT=
secs=${SECS:-40}
javac -nowarn -proc:none -d "$D/classes" -cp "$JAR" "$HERE/Peak.java" || finish 2 "no compile"
peak() { java -XX:-UsePerfData -Xmx6g -XX:+UseParallelGC -XX:ParallelGCThreads=3 -Drounds="${ROUNDS:-3}" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -cp "$JAR:$D/classes" Peak "$@"; }
keep() { [ -z "${KEEP:-}" ] || { mkdir -p "$KEEP"; cp "$D"/*.log "$D/out" "$KEEP"; }; }
alive() { local n dead=; for n in n1 n2 n3 n4; do [ -z "${PID[$n]:-}" ] || kill -0 "${PID[$n]}" 2>/dev/null || dead+=" $n"; done
  [ -z "$dead" ] && return; sleep 2; keep; grep -a -A8 -m1 'OutOfMemory\|node stops' "$D"/n?.log | cut -c1-220
  if [ -n "${AGAIN:-}" ]; then for n in $dead; do start $n "$(at ${n#n})" "$LHSTORE_CLUSTER"; done; sleep 25; grep -ac OutOfMemory "$D"/n?.log; fi
  finish 1 "WRONG: at $SECONDS s, $1, these ended:$dead"; }
watch() { local i; for ((i = 0; i < $1; i++)); do sleep 1; alive "$2"; done; }
cluster 3 ${INIT:-}
[ -z "${OBSERVERS:-}" ] || peak define "$OBSERVERS"
loads=()
[ -z "${JAVA:-}" ] || { peak load $JAVA $secs j >>"$D/out" 2>>"$D/client.log" & loads+=($!); }
watch "${PEAK:-15}" "under load"
[[ $FAULT != *restart* ]] || { stop n1 n2 n3; for k in 1 2 3; do start n$k "$(at $k)" "$LHSTORE_CLUSTER"; done; watch 10 "after the restart"; }
[[ $FAULT != *move* ]] || { start n4 "$(at 4)" "$LHSTORE_CLUSTER"; watch 5 "as n4 joined"; $L node drain 1 >"$D/drain.log" 2>&1 & }
for p in "${loads[@]}"; do while kill -0 $p 2>/dev/null; do watch 1 "late in the load"; done; done
echo "load ended at $SECONDS s"; cut -d' ' -f4- "$D/out" | sed 's/[0-9][0-9]*/N/g' | cut -c1-170 | sort | uniq -c; head -3 "$D/client.log"
end=$((SECONDS + 60)); until $L status --check --timeout 5s >"$D/status.log" 2>&1; do watch 2 "after the load"; ((SECONDS < end)) || { cat "$D/status.log"; keep; finish 1 "not healthy a minute after the load"; }; done
echo "healthy at $SECONDS s"
peak check "$D/out" 2>&1 | cut -c1-250 | head; checked=${PIPESTATUS[0]}; alive "in the check"
echo "checked at $SECONDS s"; $L status; cat "$D/drain.log" 2>/dev/null
for n in "${!PID[@]}"; do echo $n $(grep VmHWM /proc/${PID[$n]}/status); done; keep
((checked == 0)) || finish 1 "the check failed"
finish 0 right
