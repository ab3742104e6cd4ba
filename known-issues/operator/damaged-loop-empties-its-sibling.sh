#!/usr/bin/env bash
# Node 3 of three has two loops and three cores, so its loops share a thread. It is killed, and 8 KiB of its FIRST loop's log are lost.
# Right: "If a node's log is damaged beyond repair, the node moves its data to the folder `damaged`, and is filled again like an
# empty disk" (docs/operations.md). So the cluster gets healthy by itself, and the second loop, which is sound, keeps its data.
# CONTROL_RUN=1 gives the node six cores, and so a thread for each loop. The damage is the same.
# The JVM is told the number of cores, so that this runs on any machine. `taskset` has the same effect.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/recover-lib.sh"
MEMORY=1536MiB SET=(--loops 2)
export LHSTORE_JAVA_OPTS=-XX:ActiveProcessorCount=3
[[ ${CONTROL_RUN:-} ]] && LHSTORE_JAVA_OPTS=-XX:ActiveProcessorCount=6

up 3 --buckets 8
for _ in 1 2 3; do fill 3000; done
lose 3
log=$D/n3/current/log/0.segment
(($(stat -c %s "$log") > 100000)) || finish 2 "the log is too short"
dd if=/dev/zero of="$log" bs=4096 seek=5 count=2 conv=notrunc status=none
boot 3
within 45 $L status --check
well=$?
grep -q 'is damaged' "$D/n3.log" || finish 2 "the node did not notice the damage"
grep -m1 'is damaged' "$D/n3.log" | sed "s|$D/||g"
wrong=$(find "$D/n3/loop-1" -maxdepth 1 -name 'damaged*' | wc -l)
((well == 0)) || finish 1 "node 3 is not back after 45 s. It has set its sound loop aside $wrong times, in $(du -sm "$D/n3/loop-1" | cut -f1) MiB, and never the damaged one"
((wrong == 0)) || finish 1 "the sound loop's data was set aside"
finish 0 "the damaged loop was set aside and refilled"
