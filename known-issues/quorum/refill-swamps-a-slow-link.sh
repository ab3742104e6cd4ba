#!/usr/bin/env bash
# Three nodes with 300 MB in eight buckets, and no load. Node 3's disk is replaced with an empty one. Its link carries RATE Mbit/s (50)
# towards it, and loses nothing. The data fits through that in 48 s.
# Right: node 3 is filled again. The script allows it three times as long, and 20 s more.
# CONTROL_RUN=1: the same link, with snapshots-at-once=1, so that no part of a copy waits long enough to be sent again.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/recover-lib.sh"
source "$HERE/machines-lib.sh"
RATE=${RATE:-50}
export LHSTORE_CLUSTER; use 1 2 3; boot 1 2 3
must $L init --timeout 90s --buckets 8; healthy
must $L configure --set leaders-per-node=1 # No early splits, which leaves buckets of a seventh of the default size.
[ -z "${CONTROL_RUN:-}" ] || must $L configure --set snapshots-at-once=1
head -c 225000000 /dev/urandom | base64 -w 20000 | awk '{ print "{\"row\":\"k" NR "\",\"value\":\"" $0 "\"}" }' >"$D/rows.jsonl"
must $L import "$D/rows.jsonl"; rm "$D/rows.jsonl"
use 1 2
lose 3; rm -rf "$D/n3"
tc qdisc add dev v3 root tbf rate "${RATE}mbit" burst 64kb limit 32mb || finish 2 "no tc"
boot 3; began=$SECONDS
filled() { grep -oP 'bucket \d+(?=: installed the snapshot)' "$D/n3.log" | sort -u | wc -l; }
within $((3 * 2400 / RATE + 20)) $L node ready 3; code=$?
read -r _ bytes _ _ _ _ dropped _ < <(tc -s qdisc show dev v3 | grep Sent)
saw="$((SECONDS - began)) s, with $((bytes / 1000000)) MB over the link and ${dropped%,} packets dropped"
((code == 0)) && finish 0 "node 3 was filled in $saw"
grep -h 'gave up a snapshot' "$D"/n?.log | sort | tail -5
finish 1 "node 3 has $(filled) of 8 buckets after $saw; $(cat "$D"/n?.log | grep -c 'gave up a snapshot') copies were given up"
