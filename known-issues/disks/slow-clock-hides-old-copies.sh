#!/usr/bin/env bash
# As old-copies/two-old-disks-lose-commits.sh, but the two restored machines first boot with their clocks five minutes behind.
# Each node ends itself, asks to be started again, and is. Right: both are caught. Wrong: the old value. CONTROL_RUN=1 has right clocks.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/recover-lib.sh"
SET=(--loops 1)
up 3 --buckets 4
must $L put k c old
for n in 1 2; do signal TERM $n; wait "${PID[n$n]}"; cp -a "$D/n$n" "$D/image$n"; boot $n; healthy; done
for i in 1 2 3 4; do must $L put other$i c x; done; sleep 4
lose 3
within 60 $L put k c new || finish 2 "no write beside one dead node"
lose 1 2; for k in 1 2; do rm -rf "$D/n$k"; mv "$D/image$k" "$D/n$k"; done
boot 3; sleep 6
if [ -z "${CONTROL_RUN:-}" ]; then
  for n in 1 2; do
    LD_PRELOAD=$(echo /usr/lib/*/faketime/libfaketimeMT.so.1) FAKETIME=-300 DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 boot $n
    within 60 grep -q 'start it again' "$D/n$n.log" || finish 2 "node $n did not end: $(tail -1 "$D/n$n.log")"
    tail -1 "$D/n$n.log"; lose $n 2>/dev/null
  done
fi
boot 1 2
got=$($L get k c --timeout 35s 2>/dev/null)
$L status; grep 'old copy' "$D"/n?.log
[[ $got == old ]] && finish 1 "the acknowledged value is gone: get gives 'old'"
grep -q 'old copy' "$D"/n?.log && finish 0 "the copies were caught, and it waited"
finish 2 "no answer, and nothing caught"
