#!/usr/bin/env bash
# Six nodes, default settings. Node 1 is down for planned work, and benched. Node 2 is being drained. The others are restarted one at a time,
# with SIGTERM, each 4 s after the last is back. Nothing crashes.
# Right: once those are back, all buckets serve ("A is benched, and B or C or both restart: serves once they are back").
# CONTROL_RUN=1: the same restarts, with no drain.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/recover-lib.sh"
term() { kill "${PID[n$1]}"; wait "${PID[n$1]}"; unset "PID[n$1]"; }
answers() { curl -sm 1 --noproxy '*' "http://$(at "$1")/metrics" >/dev/null; }
up 6 --buckets 384
fill 5000
must $L maintenance on --for 1h
term 1; use 2 3 4 5 6
benched() { [ "$($L status --json | jq .exposed)" = 0 ]; }
sleep 4; within 60 benched || finish 2 "node 1 was not benched"
[ -n "${CONTROL_RUN:-}" ] || must $L node drain 2
for k in 3 4 5 6 4 3; do
  echo "$(date -u +%T.%3N) restarting node $k"
  term $k; boot $k
  for _ in $(seq 600); do answers $k && break; sleep 0.1; done
  sleep 4
done
$L import "$D/fill.jsonl" --timeout 60s >"$D/after.out" 2>&1 && finish 0 "all buckets serve"
$L status >"$D/status.out" 2>&1; grep '^!' "$D/status.out"
grep -q 'under the restart rule' "$D/status.out" || finish 2 "the import failed for another reason: $(tail -1 "$D/after.out")"
bucket=$(grep -m1 'under the restart rule' "$D/status.out" | grep -oP 'bucket \d+' | head -1)
grep -H "$bucket:" "$D"/n?.log | sed "s|$D/||" | sort -t: -k2 | tail -12
finish 1 "a minute after the last clean restart: $(grep -m1 'under the restart rule' "$D/status.out" | cut -c3-200)"
