# shellcheck shell=bash
# Sourced after lib.sh and recover-lib.sh. It needs root. Each node gets a network namespace of its own, behind a bridge in the script's.
if [ -z "${OWN_NAMESPACES:-}" ]; then
  rmdir "$D"; trap - EXIT
  OWN_NAMESPACES=1 exec unshare --net "$(readlink -f "$0")" "$@"
fi
{ ip link set lo up && ip link add switch type bridge && ip address add 10.77.0.254/24 dev switch && ip link set switch up; } || finish 2 "no bridge"
at() { local k all=; for k; do all+=,10.77.0.$k:$PORT; done; echo "${all#,}"; }
# on K COMMAND...: runs it on that node's machine
on() { nsenter --net="/proc/${PID[m$1]}/ns/net" "${@:2}"; }
machine() {
  [ -z "${PID[m$1]:-}" ] || return 0
  unshare --net sleep 900 & PID[m$1]=$!
  until [ "$(readlink "/proc/$!/ns/net")" != "$(readlink /proc/$$/ns/net)" ]; do sleep 0.05; done
  { ip link add "v$1" master switch up type veth peer name eth0 netns "$!" && on "$1" ip address add "10.77.0.$1/24" dev eth0 &&
    on "$1" ip link set eth0 up && on "$1" ip link set lo up &&
    on "$1" nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }'; } ||
    finish 2 "no namespace for node $1"
}
boot() { local k; for k; do machine "$k"
  nsenter --net="/proc/${PID[m$k]}/ns/net" $L node --data "$D/n$k" --listen "$(at "$k")" --join "$LHSTORE_CLUSTER" --insecure \
    --memory "${MEMORY:-512MiB}" "${SET[@]}" >>"$D/n$k.log" 2>&1 & PID[n$k]=$!; done; }
# cut_link A B: packets between those two machines vanish. mend_links K... undoes that.
cut_link() { on "$1" nft add rule ip cut in ip saddr "10.77.0.$2" drop; on "$2" nft add rule ip cut in ip saddr "10.77.0.$1" drop; }
mend_links() { local k; for k; do on "$k" nft flush chain ip cut in; done; }
# rows COUNT: a file for import, with rows in all buckets
rows() { seq "$1" | sed 's/.*/{"row":"k&","value":"v"}/' >"$D/rows.jsonl"; }
