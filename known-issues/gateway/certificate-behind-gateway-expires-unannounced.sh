#!/usr/bin/env bash
# Right: "`status` and `/health` warn 30 days before one that is in use expires" (docs/security.md).
# A certificate with 3 days left is used through a gateway. CONTROL_RUN=1: it is also used directly.
. "$(dirname "$0")/../lib/lib.sh"
as() { curl -s -m 60 --cacert "$TLS/$1/ca.crt" --cert "$TLS/$1/tls.crt" --key "$TLS/$1/tls.key" "${@:2}"; }
TLS=$D/certs
$L certs --dir "$TLS" --hosts 127.0.0.1 >/dev/null && $L certs --dir "$TLS" --client shop --write '' --days 3 >/dev/null
start n "$(at 1)" "$(at 1)" --tls "$TLS/node"
$L init --cluster "$(at 1)" --replicas 1 --timeout 90s --tls "$TLS/admin" >/dev/null || finish 2 "the cluster did not start"
$L gateway --listen "$(at 2)" --cluster "$(at 1)" --tls "$TLS/node" >"$D/g.log" 2>&1 & PID[g]=$!
within 60 grep -q listening "$D/g.log" || finish 2 "the gateway did not start"
as client-shop -f -X PUT -d 1 "https://$(at 2)/v1/rows/a/x" >/dev/null || finish 2 "the put failed"
[[ ${CONTROL_RUN:-} ]] && $L get a x --cluster "$(at 1)" --tls "$TLS/client-shop" >/dev/null
warns() {
  as client-shop "https://$(at 2)/v1/rows/a/x"
  { as admin "https://$(at 2)/health"; as admin "https://$(at 1)/health"; $L status --cluster "$(at 1)" --tls "$TLS/admin"; } >"$D/said"
  grep -q expires "$D/said"
}
within 10 warns || finish 1 "neither status nor the health of the node or the gateway warns of a certificate with 3 days left"
finish 0 "$(grep -m1 expires "$D/said")"
