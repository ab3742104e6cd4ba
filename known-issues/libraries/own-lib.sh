# shellcheck shell=bash
# Sourced after lib.sh by the scripts here. They need root: each runs in mount and network namespaces of its own.
if [ -z "${OWN_NAMESPACES:-}" ]; then
  rmdir "$D"; trap - EXIT
  OWN_NAMESPACES=1 exec unshare --mount --net "$(readlink -f "$0")" "$@"
fi
ip link set lo up
trap '{ for p in "${PID[@]}"; do kill -CONT "$p"; kill -9 "$p"; done; wait; [ -z "${KEEP_LOGS:-}" ] || cp "$D"/*.log "$KEEP_LOGS"
  umount "$D/disk"; rm -rf "$D"; } 2>/dev/null' EXIT
export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at 1)

# own_disk MEBIBYTES: ext4 on a loop device, at $D/disk
own_disk() {
  mkdir "$D/disk" && truncate -s "$1M" "$D/disk.img" && mkfs.ext4 -q -m 0 -T largefile -N 4096 "$D/disk.img" &&
    mount -o loop,discard "$D/disk.img" "$D/disk" || finish 2 "SETUP: could not mount a disk"
}
# fill_but MEBIBYTES: another program takes all of that disk but so much, until `unfill`
fill_but() { fallocate -l "$(($(stat -f -c '%a * %S' "$D/disk") - ($1 << 20)))" "$D/disk/other" 2>/dev/null; }
unfill() { rm -f "$D/disk/other"*; }
# one_node [OPTION...]: starts the only node, with its folder on that disk
one_node() { mkdir -p "$D/disk/data"; [ -L "$D/n1" ] || ln -s disk/data "$D/n1"; start n1 "$(at 1)" "$(at 1)" "$@"; }
# found [INIT OPTION...]
found() {
  $L init --timeout 60s --replicas 1 "$@" >"$D/init.log" 2>&1 || finish 2 "SETUP: init failed: $(tail -1 "$D/init.log")"
  within 60 $L status --check || finish 2 "SETUP: the new cluster did not get healthy"
}
# metric NAME: as a whole number
metric() { curl -sm 5 "http://$(at 1)/metrics" | awk -v name="lhstore_$1" '$1 == name { found = $2 } END { printf "%d\n", found }'; }
# load PREFIX MEGABYTES: rows with values of 900 bytes that do not compress
load() {
  head -c "$(($2 * 750000))" /dev/urandom | base64 -w 900 | awk -v p="$1" '{ printf "{\"row\":\"%s%d\",\"value\":\"%s\"}\n", p, NR, $0 }' |
    $L import - >"$D/import.log" 2>&1 || finish 2 "SETUP: the import failed: $(tail -1 "$D/import.log")"
}
