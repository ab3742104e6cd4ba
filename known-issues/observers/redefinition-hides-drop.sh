#!/usr/bin/env bash
# The first bucket's node is paused while an observer is dropped. A snapshot is taken, and a starting worker defines the
# observer again. The node goes on. In the control run, the observer is defined again only after that.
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
use 1; signal STOP "$A"
torn drop && finish 2 "the drop did not wait"
at=$($L hold create mid --for 1h) || finish 2 "no hold"
[ -n "${CONTROL_RUN:-}" ] || torn define
signal CONT "$A"; sleep 3
must torn define
$L observers
listed=$(torn list "$at") || finish 2 "pending failed: $(tail -3 "$D/torn.err")"
[[ $listed == refused || $listed == 0 || $listed == 1000 ]] && finish 0 "RIGHT: $listed"
finish 1 "WRONG: pending listed $listed of 1000 notifications from the middle of a drop, and did not refuse"
