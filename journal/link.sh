#!/usr/bin/env bash
# The runs of link.md and gap.md, on one machine. Usage: link.sh CHECKOUT FOLDER 'MODE CLIENTS AT_ONCE [WORKLOAD]'...
# NODES_FROM names another checkout for the nodes.
# MODE is "direct" or "link". With DELAY (ms each way), run it as root under `unshare -n`.
set -u
L=$1/bin/lhstore D=$2
shift 2
: "${NODES:=7}" "${SERVERS:=0-13}" "${WORKERS:=14-27}" "${AGENT:=28-31}" "${WARM:=10}" "${TIME:=10}" "${PAGES:=50000}"
pids=() own=127.0.1 seen=127.0.1 device=lo
if [[ ${DELAY:-} ]]; then
  taskset -c "${TUNNEL:-$SERVERS}" "${0%/*}/link-tunnel.py" "$DELAY" &
  tunnel=$! own=10.9.0 seen=10.9.1 device=slow
  sleep 1
fi
mkdir -p "$D"
all=$(seq -f "$seen.%g:15000" -s, "$NODES")
for node in ${all//,/ }; do
  taskset -c "$SERVERS" "${NODES_FROM:-${L%/bin/*}}/bin/lhstore" node --data "$D/$node" --listen "${node/$seen/$own}" --advertise "$node" --join "$all" --insecure \
    --memory "${MEMORY:-3GiB}" >"$D/$node.log" 2>&1 &
  pids+=($!)
done
taskset -c "$AGENT" "$L" link --listen 127.0.0.1:15900 >"$D/agent.log" 2>&1 &
agent=$!
echo $agent >"$D/agent.pid"
trap 'kill -9 $agent ${tunnel:-} "${pids[@]}"; wait 2>/dev/null; rm -rf "${D:?}"/*:15000' EXIT
export LHSTORE_CLUSTER=$all
"$L" init --timeout 60s >/dev/null
"$L" bench crawl --pages "$PAGES" --load-only >/dev/null 2>&1
# In microseconds, without the compilers.
cpu() {
  for pid in "$@"; do grep -sL Compiler /proc/"$pid"/task/*/comm; done | sed 's/comm$/schedstat/' | xargs cat 2>/dev/null |
    awk '{ sum += $1 } END { printf "%.0f", sum / 1000 }'
}
look() { echo "$(cpu "${pids[@]}") $(cpu "$bench") $(cpu $agent) $(awk "/$device:/ { print \$11 }" /proc/net/dev)"; }
figure() { curl -s "$1/metrics" | awk -v name="$2" '$1 == name { print $2 }'; }
for run in "$@"; do
  read -r mode clients load workload <<<"$run"
  link=
  [[ $mode == link ]] && link=127.0.0.1:15900
  [[ $load == */s ]] && pace=(--rate "${load%/s}") || pace=(--concurrency "$load")
  [[ $workload ]] || pace+=(--scores 2000000000)
  at=$(($(date +%s) + ${LEAD:-6}))
  LHSTORE_LINK=$link taskset -c "$WORKERS" "$L" bench "${workload:-crawl}" --pages "$PAGES" --clients "$clients" "${pace[@]}" \
    --coordinated false --warm-up "$WARM" --seconds "$TIME" --start-at $at >"$D/bench.log" 2>&1 &
  bench=$!
  sleep "$(awk -v now="$(date +%s.%N)" "BEGIN { print $at + $WARM - now }")"
  before=$(look)
  sleep $((TIME - 1))
  after=$(look)
  pressure="$(figure 127.0.0.1:15900 lhstore_link_flush_pressure_percent)/$(figure $own.2:15000 lhstore_flush_pressure_percent)"
  wait $bench
  line=$(grep -o '[0-9,]* a second; p50.*p99 [0-9.]*' "$D/bench.log" | tr -d ,)
  echo "$before $after" | awk -v head="$run: $line" -v n=$((${line%% *} * (TIME - 1))) -v rest="$pressure; $(tail -1 "$D/bench.log")" '{
    printf "%s; us: servers %.0f clients %.0f agent %.0f; packets %.1f; pressure %s\n", head,
      ($5 - $1) / n, ($6 - $2) / n, ($7 - $3) / n, ($8 - $4) / n, rest }'
done
echo "detours $(figure 127.0.0.1:15900 lhstore_link_detours_total)"
