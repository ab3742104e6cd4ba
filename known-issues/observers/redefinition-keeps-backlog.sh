#!/usr/bin/env bash
# A node is paused while an observer is dropped, and another client defines that name for another column, which nobody has
# written. The node goes on. In the control run, the name is defined only after the drop has returned.
PORT=${PORT:-7400}
. known-issues/lib/lib.sh
. known-issues/lib/recover-lib.sh
"$JAVA_HOME/bin/javac" -proc:none -d "$D/torn" -cp "$JAR" "$HERE/TornDrop.java" || exit 2
torn() { "$JAVA_HOME/bin/java" -XX:-UsePerfData -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -cp "$JAR:$D/torn" TornDrop "$@" 2>>"$D/torn.err"; }
CONTROL=1
up 3 --buckets 4 --replicas 1
must torn define
seq 1000 | sed 's/.*/{"row":"k&","column":"content","value":"x"}/' >"$D/rows.jsonl"; must $L import "$D/rows.jsonl"
for i in $(seq 30); do $L locate "k$i" >"$D/locate"; grep -qE 'bucket:? +0\b' "$D/locate" && break; done
A=$(grep -oE "127.0.0.1:[0-9]+" "$D/locate" | head -1); A=$((${A##*:} - PORT))
((A == 2 || A == 3)) || finish 2 "bucket 0 was not found"
before=$($L hold create before --for 1h) || finish 2 "no hold"
use 1; signal STOP "$A"
torn slow & dropping=$!
sleep 8
[ -n "${CONTROL_RUN:-}" ] || torn other
signal CONT "$A"; wait $dropping || finish 2 "the drop failed"
must torn other
left=$(torn backlog) listed=$(torn list "$before")
$L backup "$D/backup" --at "$before" 2>&1 | tail -3; grep -ril --binary-files=text observer "$D/backup" | head -3 | xargs -r grep -i -A4 observer | head -20
[[ $left == 0 && $listed == 1000 ]] && finish 0 "RIGHT"
finish 1 "WRONG: the drop returned, but the new observer has $left of the old one's notifications (0 is right). The snapshot from before the drop lists: $listed (1000 is right)"
