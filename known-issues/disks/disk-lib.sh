# shellcheck shell=bash
# Sourced after lib.sh by the scripts here. They need root: each runs in mount and network namespaces of its own.
if [ -z "${DISKS_UNSHARED:-}" ]; then
  rmdir "$D"; trap - EXIT
  DISKS_UNSHARED=1 exec unshare --mount --net "$(readlink -f "$0")" "$@"
fi
ip link set lo up
MOUNTS=()
trap '{ for p in "${PID[@]}"; do kill -CONT "$p"; kill -9 "$p"; done; wait; [ -z "${KEEP_LOGS:-}" ] || cp "$D"/*.log "$KEEP_LOGS"
  for m in "${MOUNTS[@]}"; do umount "$m"; done; rm -rf "$D"; } 2>/dev/null' EXIT

# disk NAME MEBIBYTES: gives that node a file system of its own: ext4 on a loop device, or with FILE_SYSTEM=tmpfs in memory
disk() {
  mkdir -p "$D/$1"
  if [ "${FILE_SYSTEM:-ext4}" = tmpfs ]; then mount -t tmpfs -o "size=$2m" none "$D/$1"
  else truncate -s "$2M" "$D/$1.img" && mkfs.ext4 -q -m 0 -T largefile -N 4096 "$D/$1.img" && mount -o loop,discard "$D/$1.img" "$D/$1"
  fi || finish 2 "could not mount a disk"
  MOUNTS+=("$D/$1")
}
# node K: starts nK on PORT+K, with the options in NODE_OPTIONS
node() { start "n$1" "$(at "$1")" "$LHSTORE_CLUSTER" ${NODE_OPTIONS:-}; }
# cluster COUNT [INIT OPTION...]
cluster() { local k
  export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at $(seq "$1"))
  for k in $(seq "$1"); do node "$k"; done
  $L init --timeout 60s "${@:2}" >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"
  within 60 $L status --check || finish 2 "the new cluster did not get healthy"
}
# keys COMMAND ARGUMENT...: see Keys.java
keys() {
  [ -d "$D/classes" ] || "$JAVA_HOME/bin/javac" -nowarn -proc:none -d "$D/classes" -cp "$JAR" "$HERE/Keys.java" || finish 2 "Keys did not compile"
  "$JAVA_HOME/bin/java" -Xmx1g -XX:+UseSerialGC -XX:-UsePerfData --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -cp "$JAR:$D/classes" Keys "$LHSTORE_CLUSTER" "$@" 2>>"$D/keys.log"
}
# free_mib NAME
free_mib() { df -m --output=avail "$D/$1" | tail -1 | tr -d ' '; }
# leave NAME MEBIBYTES: a file that stands for older data takes all of that disk but so much, before the node first starts
leave() { mkdir "$D/$1/lost+found" 2>/dev/null; fallocate -l "$(($(free_mib "$1") - $2))M" "$D/$1/lost+found/other" || finish 2 "fallocate failed"; }
