#!/usr/bin/env bash
# Plain use, no fault: one node on a disk of 1 GiB, most of which older data has taken. One writer commits transactions of
# 60 MB until one is refused, and then all that it wrote is deleted. Up to six rounds. With CONTROL_RUN=1 they are of 4 MB.
# Right: the deletion ends, and puts resume by themselves.
. "$(dirname "$0")/../lib/lib.sh"; . "$FAULTS/client-lib.sh"; . "$HERE/disk-lib.sh"
mb=60; [ -z "${CONTROL_RUN:-}" ] || mb=4
disk n1 ${SIZE:-1024}; leave n1 ${LEAVE:-260}; cluster 1 --replicas 1 --retention 3s
show() { echo "at $SECONDS s, $(free_mib n1) MiB free:" $(cd $D/n1/current && du -sm log rows values checkpoints/* 2>/dev/null); }
for round in $(seq ${ROUNDS:-6}); do
  program Fill ${THREADS:-1} $mb; says 100 Fill ended; grep after $D/Fill.out | cut -c1-200; show
  timeout 40 $L delete --row-prefix big >$D/delete.out 2>&1; tail -1 $D/delete.out
  within 30 $L put a c 1 --timeout 3s && { sleep 6; continue; }
  show; $L status; grep -E "WARN|ERROR" $D/n1.log | tail -3; $L delete a c --timeout 5s; $L get a c --timeout 5s
  [ -z "${STACK:-}" ] || $JAVA_HOME/bin/jstack ${PID[n1]} >$STACK
  stop n1; node 1; sleep 10; timeout 20 $L delete --row-prefix big 2>&1 | tail -1
  within 10 $L put a c 1 --timeout 3s && restart=mends || restart="does not mend"; show
  finish 1 "WRONG: in round $round deletions free nothing, and puts stay refused. A restart $restart it."
done
finish 0 "RIGHT: puts resumed in each round"
