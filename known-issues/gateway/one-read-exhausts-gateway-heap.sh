#!/usr/bin/env bash
# A gateway with a heap of 256 MiB is asked for 4 small values and then 32 of 8 MiB, while another caller writes small keys.
# Right: 413 or 503, since "requests and responses in progress may use an eighth of the gateway's heap" (gateway.md), and the
# other caller notices nothing. CONTROL_RUN=1 names the large values first.
. "$(dirname "$0")/../lib/lib.sh"
export LHSTORE_CLUSTER=$(at 1)
MEMORY=1GiB start n1 "$(at 1)" "$(at 1)"
$L init --replicas 1 >/dev/null || finish 2 "init failed"
LHSTORE_JAVA_OPTS=-Xmx256m $L gateway --listen "$(at 2)" >"$D/gateway.log" 2>&1 &
PID[gateway]=$!
url=http://$(at 2)/v1
within 60 curl -sf "$url/rows/small" || finish 2 "the gateway did not start"
head -c 8M /dev/urandom >"$D/value"
curl -sf -T "$D/value" "$url/rows/large/[1-32]" >/dev/null && curl -sf -X PUT -d x "$url/rows/small/[1-4]" >/dev/null ||
  finish 2 "the values were not stored"
keys='[(range(1; 5) | {row: "small", column: tostring}), (range(1; 33) | {row: "large", column: tostring})]'
jq -n "{keys: ($keys ${CONTROL_RUN:+| reverse})}" >"$D/read.json"
while [[ ! -e $D/done ]]; do curl -s -m 40 -o /dev/null -w '%{http_code}\n' -X PUT -d x "$url/rows/other/[1-20]"; done >"$D/other" &
other=$!
for round in 1 2 3; do curl -s -m 45 -o "$D/answer$round" -w '%{http_code}\n' "$url/read" --data-binary "@$D/read.json"; done >"$D/reads"
touch "$D/done"
wait $other
after=$(curl -s -m 35 -o /dev/null -w '%{http_code}' "$url/rows/small/1")
failed=$(grep -vc 200 "$D/other")
saw="the reads got $(xargs <"$D/reads") ($(head -c 130 "$D/answer1")); $failed of the other caller's $(wc -l <"$D/other") writes failed; a small read then got $after"
[[ -z ${SHOW:-} ]] || { cut -c1-200 "$D/gateway.log" | head -30; sort "$D/other" | uniq -c; }
! grep -qvE '413|503' "$D/reads" && ! grep -qi 'OutOfMemory\|out of heap' "$D/gateway.log" "$D"/answer? && [[ $failed == 0 && $after == 200 ]] && finish 0 "$saw"
finish 1 "$saw"
