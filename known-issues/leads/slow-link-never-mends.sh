#!/usr/bin/env bash
# Three nodes have a value of 8 MB. What each node receives from the others passes a link of 20 Mbit/s, over which that value
# was written. One bit flips in the leader's copy. Right: it is mended, and a get gives the value within two minutes.
# CONTROL_RUN=1 leaves the links fast. It needs root, nft and tc.
[[ -n ${OWN_NETWORK:-} ]] || OWN_NETWORK=1 exec unshare -n bash -c 'ip link set lo up && exec "$0"' "$0"
source "$(dirname "$0")/../lib/lib.sh"
source "$HERE/../mending/mend-lib.sh"
# Node K runs in the group 4240 + K, and each direction between two nodes has a queue of its own.
node() { local k real=$L L; for k; do L="setpriv --regid $((4240 + k)) --clear-groups $real"
  start "n$k" "$(at "$k")" "$LHSTORE_CLUSTER" --loops 1 "${SET[@]}"; done; }
MEMORY=1GiB SET=(--set early-split-bytes=1GiB)
if [[ -z ${CONTROL_RUN:-} ]]; then
  must tc qdisc add dev lo root handle 1: htb
  must nft add table inet slow; must nft add chain inet slow out '{ type filter hook output priority 0; }'
  for from in 1 2 3; do for to in 1 2 3; do ((from != to)) || continue
    must tc class add dev lo parent 1: classid "1:$from$to" htb rate "${RATE:-20mbit}" burst 128k
    must nft add rule inet slow out meta skgid $((4240 + from)) tcp dport $((PORT + to)) ct mark set "$from$to" meta priority set "\"1:$from$to\""
    must nft add rule inet slow out ct mark "$to$from" tcp sport $((PORT + from)) meta priority set "\"1:$from$to\""
  done; done
fi
cluster 3 --buckets 1
{ printf 'start-of-the-page'; head -c 8000000 /dev/urandom; } >"$D/value"
began=$SECONDS; must $L put page --file "$D/value" --timeout 90s; echo "the put took $((SECONDS - began)) s"
readable() { $L get page --raw --timeout 20s 2>"$D/get.err" | cmp -s - "$D/value"; }
within 60 readable || finish 2 "the value is unreadable before any damage"
sleep 15; healthy; place page
flip_at "$LEADER" start-of-the-page || finish 2 "the value is not on the disk yet"
sent() { tc -s qdisc show dev lo | grep -oP -m1 'Sent \K\d+'; }
began=$SECONDS
within 120 readable && { grep -q 'damaged' "$D/n$LEADER.log" || finish 2 "NOT REACHED: the node did not meet the damage"
  finish 0 "the value was readable after $((SECONDS - began)) s"; }
$L status | tail -8; tc -s class show dev lo | grep -A1 ^class | grep -oP 'htb \S+|Sent \d+' | xargs
began=$SECONDS; $L put other 1; echo "another put exits with $? after $((SECONDS - began)) s"
finish 1 "one flipped bit, two sound replicas, and after 120 s the value is still unreadable: $(tail -1 "$D/get.err")"
