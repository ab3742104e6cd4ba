#!/usr/bin/env bash
# A limited certificate's scan, export and changes go round for ever in a wide hidden row whose name is a prefix of one of
# the certificate's prefixes: here a site's home page with its in-links. No fault. The control gives that row another name.
source "$(dirname "$0")/../lib/lib.sh"; source "$HERE/../rights/rights-lib.sh"
hub=https://example.org/; [[ -z ${CONTROL_RUN:-} ]] || hub=https://example.com/
docs=https://example.org/docs/
up 1 --replicas 1; team docs --read $docs; python_client
{ seq 100 | awk -v r=$docs '{printf "{\"row\":\"%s%d\",\"column\":\"content\",\"value\":\"x\"}\n", r, $1}'
  seq "${LINKS:-200000}" | awk -v r=$hub '{printf "{\"row\":\"%s\",\"column\":\"from:site%d\",\"value\":\"x\"}\n", r, $1}'; } >"$D/in"
must $L import "$D/in"
began=$SECONDS; [[ $($L scan --row-prefix $docs | wc -l) == 100 ]] || finish 2 "the administrator's scan failed"
echo "the administrator's scan: 100 keys in $((SECONDS - began)) s"
export LHSTORE_TLS=$C/client-docs
try() { timeout 25 "${@:2}" >"$D/$1.out" 2>"$D/$1.err"; echo "$1: exit $?, $(wc -l <"$D/$1.out") keys" >"$D/$1.saw"; }
try scan $L scan --row-prefix $docs --timeout 5s & a=$!
try export $L export - --row-prefix $docs --timeout 5s & b=$!
try changes $L changes --from 0 --row-prefix $docs --timeout 5s & c=$!
try python "$PY" -uc "
import lhstore, sys
with lhstore.connect(sys.argv[1], tls=sys.argv[2], timeout=5) as store, store.snapshot() as now:
    for key in now.scan(row_prefix=sys.argv[3]): print(key)" "$LHSTORE_CLUSTER" "$LHSTORE_TLS" $docs
wait $a $b $c; saw=$(cat "$D"/*.saw | paste -sd';')
[[ $saw != *"exit 124"* ]] || finish 1 "wrong: still running after 25 s (exit 124): $saw"
[[ $(cat "$D"/*.saw | grep -c 'exit 0, 100 keys') == 4 ]] || finish 2 "not reached: $saw $(cat "$D"/*.err)"
finish 0 "right: $saw"
