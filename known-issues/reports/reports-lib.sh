# shellcheck shell=bash
# Sourced after lib.sh by the scripts here.
# cluster COUNT [INIT OPTION...]: nodes n1, n2 ... on PORT+1, PORT+2 ..., whose ids are those numbers.
# With GROUPS_FROM=7000, node K runs with the group id 7000+K, by which nftables tells the nodes from the clients.
cluster() { local k
  export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at $(seq "$1"))
  for k in $(seq "$1"); do node "$k"; done
  $L init --timeout 90s "${@:2}" >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"
  within 60 $L status --check || finish 2 "the cluster did not become healthy"; }
node() { L="${GROUPS_FROM:+setpriv --regid=$((GROUPS_FROM + $1)) --clear-groups }$L" start "n$1" "$(at "$1")" "$LHSTORE_CLUSTER"; }
# hide K: no client reaches that node. The nodes still reach each other. Only in a network namespace of the script's own.
hide() { nft -f - <<END || finish 2 "nft failed"
table inet hidden { chain out { type filter hook output priority 0;
  meta skgid $(id -g) tcp dport $((PORT + $1)) drop
}
}
END
}
# program CLASS ARGUMENT...: runs that class, from beside the script, and waits for it
program() { "$JAVA_HOME/bin/java" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmx1g --enable-native-access=ALL-UNNAMED \
  --sun-misc-unsafe-memory-access=allow -cp "$JAR" "$HERE/$1.java" "${@:2}"; }
# verdict COMMAND...: ends with the command's last line, which is "0 ...", "1 ..." or "2 ..."
verdict() { local last
  "$@" >"$D/verdict.out" 2>"$D/verdict.err"
  sed '$d' "$D/verdict.out"
  last=$(tail -1 "$D/verdict.out")
  [[ $last == [012]\ * ]] || finish 2 "no verdict: $(tail -3 "$D/verdict.err" | xargs -0)"
  finish "${last:0:1}" "${last:2}"; }
