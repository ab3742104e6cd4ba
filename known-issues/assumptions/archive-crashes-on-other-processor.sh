#!/usr/bin/env bash
# The release's bundle is built on this machine, which must have AVX-512, and its node runs on an x86-64 processor that has only AVX2.
# QEMU's user mode (7.2 or later, as qemu-x86_64 or qemu-x86_64-static on the PATH) stands in for that processor. With CONTROL_RUN=1 the
# node runs on this machine's. Right: it serves a crawl for 90 s. Wrong: the JVM dies of SIGILL.
# The bad instructions run only while G1 marks, so a marking is started every half second. With PLAIN=1 the JVM gets no option,
# and values of 2 MiB start the markings, which are then so few under QEMU that a run may miss the crash.
# MORE_OPTIONS adds JVM options. BUNDLE names a folder from bin/bundle, and saves building one.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/own-lib.sh"
grep -qw avx512f /proc/cpuinfo || finish 2 "SETUP: this machine has no AVX-512"
qemu=$(command -v qemu-x86_64 || command -v qemu-x86_64-static) || finish 2 "SETUP: there is no qemu-x86_64"

if [ -z "${BUNDLE:-}" ]; then
  BUNDLE=$D/bundle
  PORT=$((PORT + 20)) bin/bundle "$BUNDLE" 4 >"$D/bundle.log" 2>&1 || finish 2 "SETUP: bin/bundle failed: $(tail -1 "$D/bundle.log")"
fi
if [ -z "${CONTROL_RUN:-}" ]; then
  # Within this mount namespace alone, the bundle's java is started by way of QEMU. No file of the bundle changes.
  mkdir "$D/disk" && mount --bind "$BUNDLE/runtime" "$D/disk" || finish 2 "SETUP: could not mount"
  printf '#!/bin/sh\nexec %s -cpu max %s "$@"\n' "$qemu" "$D/disk/bin/java" >"$D/java" && chmod +x "$D/java"
  mount --make-private "$D/disk" && mount --bind "$D/java" "$BUNDLE/runtime/bin/java" || finish 2 "SETUP: could not mount"
  trap '{ for p in "${PID[@]}"; do kill -9 "$p"; done; wait; cd /; umount -l "$BUNDLE/runtime/bin/java" "$D/disk" && rm -rf "$D"; } 2>/dev/null' EXIT
fi

cd "$D" || exit 2
options=${MORE_OPTIONS:-}; [ -n "${PLAIN:-}" ] || options+=" -XX:G1PeriodicGCInterval=500"
LHSTORE_JAVA_OPTS=$options "$BUNDLE/bin/lhstore" node --data "$D/n1" --listen "$(at 1)" --memory 1GiB >"$D/n1.log" 2>&1 & PID[n1]=$!
judge() {
  grep -q SIGILL "$D/n1.log" || return 0
  sleep 2
  finish 1 "WRONG: the node died of SIGILL in $(grep -m1 -A1 'Problematic frame' "$D/n1.log" | tail -1 | tr -s ' ' | cut -d' ' -f3)"
}
$L init --timeout 90s --replicas 1 >"$D/init.log" 2>&1 & PID[init]=$!
until gone init; do judge; sleep 1; done; judge
wait "${PID[init]}" || finish 2 "SETUP: init failed: $(tail -1 "$D/init.log")"

seconds=90
if [ -n "${PLAIN:-}" ]; then
  seconds=180
  for row in $(seq 60); do echo "{\"row\":\"r$((row % 20))\",\"valueBase64\":\"$(head -c 2M /dev/urandom | base64 -w0)\"}"; done >"$D/large.jsonl"
fi
$L bench crawl --pages 200 --rate 20 --seconds $seconds --warm-up 0 >"$D/crawl.log" 2>&1 & PID[crawl]=$!
for ((end = SECONDS + seconds; SECONDS < end; )); do
  if [ -n "${PLAIN:-}" ] && { [ -z "${PID[import]:-}" ] || gone import; }; then $L import "$D/large.jsonl" >"$D/import.log" 2>&1 & PID[import]=$!; fi
  judge; sleep 1
done
judge
! gone n1 || finish 2 "NOT REACHED: the node ended otherwise: $(tail -1 "$D/n1.log")"
finish 0 "RIGHT: the node still runs after $seconds s of load"
