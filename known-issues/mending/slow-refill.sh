#!/usr/bin/env bash
# Node 3 returns empty behind a link of RATE. Right: it is refilled. The data is four values of 8 MB. CONTROL_RUN=1: a fast link.
[ -n "${INNER:-}" ] || INNER=1 exec unshare --net "$0"
ip link set lo up mtu 1500
source "$(dirname "$0")/../lib/lib.sh"; source "$HERE/mend-lib.sh"
unshare --net sleep 1000 & PID[ns]=$!; sleep 0.5; IN="nsenter -t ${PID[ns]} -n"
must ip link add name v3 type veth peer name w3 netns ${PID[ns]}; ip addr add 10.77.0.1/24 dev v3; ip link set v3 up
$IN sh -c 'ip link set lo up; ip addr add 10.77.0.3/24 dev w3; ip link set w3 up'
at() { local k all=; for k; do all+=,10.77.0.$((k == 3 ? 3 : 1)):$((PORT + k)); done; echo "${all#,}"; }
NEW=$L; SET=(--insecure --set early-split-bytes=1GiB)
node() { local k; for k; do ((k == 3)) && L="$IN $L"; start "n$k" "$(at "$k")" "$LHSTORE_CLUSTER" --loops 1 "${SET[@]}"; L=$NEW; done; }
cluster 3 --buckets ${BUCKETS:-4}
python3 -c "
import json,base64,os
for i in range(${COUNT:-4}): print(json.dumps(dict(row=f'p{i}',valueBase64=base64.b64encode(os.urandom(${SIZE:-8000000})).decode())))" >$D/in; must $L import $D/in; sleep 2
stop n3; rm -rf $D/n3
if [ -z "${CONTROL_RUN:-}" ]; then
  must tc qdisc add dev v3 root tbf rate ${RATE:-20mbit} burst 64kb latency 50ms
fi
node 3; t=$SECONDS; sleep 8; ok=1; while ((SECONDS-t<${WAIT:-90})); do $L status --check >/dev/null 2>&1 && { ok=0; break; }; sleep 4; done
echo "after $((SECONDS-t)) s"; tc -s qdisc show dev v3 | grep Sent; grep -h "snapshot" $D/n?.log | sort | tail -${TAIL:-10} | cut -c1-170
echo "given up: $(cat $D/n?.log | grep -c 'gave up a snap'), cut short: $(grep -c 'cut short' $D/n3.log)"
((ok)) && { $L status | head -30; finish 1 "never refilled"; }; $L verify || finish 1 verify; finish 0 refilled
