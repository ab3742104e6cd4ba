# shellcheck shell=bash
# Sourced after lib.sh and client-lib.sh. Each node runs with a group id of its own, by which nftables tells who connects.
# The script must be in a network namespace of its own.
linked_cluster() { local k
  ip link set lo up
  export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at $(seq "$1"))
  for k in $(seq "$1"); do L="setpriv --regid=$((7000 + k)) --clear-groups $L" start "n$k" "$(at "$k")" "$LHSTORE_CLUSTER"; done
  $L init --timeout 60s "${@:2}" >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"
  within 60 $L status --check || finish 2 "the cluster did not become healthy"; }
# cut A B: these two nodes don't hear each other. Every other link, and every client's, stays.
cut() { nft -f - <<END || finish 2 "nft failed"
table inet links { chain out { type filter hook output priority 0;
  meta skgid $((7000 + $1)) tcp dport $((PORT + $2)) drop
  meta skgid $((7000 + $2)) tcp dport $((PORT + $1)) drop
}
}
END
}
status() { $L status --json | jq -r "$1"; }
