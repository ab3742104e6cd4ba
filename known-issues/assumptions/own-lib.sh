# shellcheck shell=bash
# Sourced after lib.sh by the scripts here. They need root: each runs in mount and network namespaces of its own.
if [ -z "${OWN_NAMESPACES:-}" ]; then
  rmdir "$D"; trap - EXIT
  OWN_NAMESPACES=1 exec unshare --mount --net "$(readlink -f "$0")" "$@"
fi
ip link set lo up
trap '{ for p in "${PID[@]}"; do kill -CONT "$p"; kill -9 "$p"; done; wait; [ -z "${KEEP_LOGS:-}" ] || cp "$D"/*.log "$KEEP_LOGS"
  cd /; umount "$D/disk"; rm -rf "$D"; } 2>/dev/null' EXIT
unset "${!LHSTORE_@}" "${!AWS_@}"
export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at 1)

# found [INIT OPTION...]: makes a cluster of the one node
found() {
  $L init --timeout 120s --replicas 1 "$@" >"$D/init.log" 2>&1 || finish 2 "SETUP: init failed: $(tail -1 "$D/init.log")"
  within 60 $L status --check || finish 2 "SETUP: the new cluster did not get healthy"
}
gone() { ! kill -0 "${PID[$1]}" 2>/dev/null; }
