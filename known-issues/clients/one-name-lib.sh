# shellcheck shell=bash
# Sourced after lib.sh, in private mount and network namespaces. Starts nodes n2, n3 and n4 on 127.0.0.2 to 127.0.0.4, and gives
# the name lhstore.test all three addresses. Sets order to the nodes' numbers, in the order in which the name gives them.
ip link set lo up || finish 2 "no private network"
printf '%s\n' "127.0.0.1 localhost" "127.0.0.2 lhstore.test" "127.0.0.3 lhstore.test" "127.0.0.4 lhstore.test" >"$D/hosts"
mount --bind "$D/hosts" /etc/hosts || finish 2 "no private /etc/hosts"
export RESOLV_MULTI=on LHSTORE_CLUSTER=127.0.0.2:$PORT,127.0.0.3:$PORT,127.0.0.4:$PORT
for k in 2 3 4; do start "n$k" "127.0.0.$k:$PORT" "$LHSTORE_CLUSTER"; done
$L init --timeout 60s >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"
mapfile -t order < <(getent ahosts lhstore.test | sed -n 's/^127\.0\.0\.\(.\) *STREAM.*/\1/p')
((${#order[@]} == 3)) || finish 2 "the name does not have three addresses"
