#!/usr/bin/env bash
# A relay is cut off from the other nodes, but not from clients. Every group keeps its leader and all replicas, and clients reach all nodes.
# RELAYS=2 cuts off two (one rack). CONTROL_RUN=1 kills the relay instead. Needs a network namespace of its own, root and nftables.
. "$(dirname "$0")/../lib/lib.sh"
relays=$(seq 4 $((3 + ${RELAYS:-1})))
export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at 1 2 3)
for k in 1 2 3; do L="setpriv --regid=7000 --clear-groups $L" start "n$k" "$(at $k)" "$LHSTORE_CLUSTER"; done
$L init --timeout 90s >/dev/null 2>&1 || finish 2 "init failed"
for k in $relays; do L="setpriv --regid=7001 --clear-groups $L" start "n$k" "$(at "$k")" "$LHSTORE_CLUSTER" --role relay; done
joined() { $L status --json | jq -e ".healthy and (.nodes | length) == $((3 + ${RELAYS:-1}))"; }
within 60 joined || finish 2 "the relay did not join"
"$JAVA_HOME/bin/java" -XX:+UseSerialGC -cp "$JAR" "$HERE/Steady.java" "$LHSTORE_CLUSTER" >"$D/out" 2>"$D/err" & PID[client]=$!
warm() { (($(grep -c ok "$D/out") > 60)); }
within 60 warm || finish 2 "the client did not start"
if [ -n "${CONTROL_RUN:-}" ]; then for k in $relays; do stop "n$k"; done
else nft -f - <<END || finish 2 "nft failed"
table inet links { chain out { type filter hook output priority 0;
  meta skgid 7000 tcp dport $((PORT + 4))-$((PORT + 9)) drop
  meta skgid 7001 tcp dport $((PORT + 1))-$((PORT + 3)) drop
}
}
END
fi
sleep 15; from=$(date +%s); sleep 25
$L status
$L put fresh value --timeout 5s; echo "a new client's put: exit $?"
echo "from 15 s after the fault:"; awk -v t="$from" '$1 >= t { $1 = ""; print }' "$D/out" | sort | uniq -c | tee "$D/late"
grep -q ' ok$' "$D/late" && ! grep -q failed "$D/late" && finish 0 "the running client went round the relay"
finish 1 "WRONG: the running client fails, though the oracle and all buckets serve and it reaches them"
