#!/usr/bin/env bash
# The machine of a running import loses power. Its home folder is on XFS, whose shutdown stands in for that: what was not synced is gone.
# The cluster is elsewhere, and unharmed. With CONTROL_RUN=1 the import is only killed. Then `import --resume` is run, twice if need be.
# Right: it exits 0, wherever it begins, and all rows are there. It needs mkfs.xfs and xfs_io, from xfsprogs.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/own-lib.sh"
mkdir "$D/disk" && truncate -s 400M "$D/disk.img" && mkfs.xfs -q "$D/disk.img" && mount -o loop "$D/disk.img" "$D/disk" ||
  finish 2 "SETUP: could not mount XFS"
export XDG_STATE_HOME=$D/disk/state
start n1 "$(at 1)" "$(at 1)"; found

rows=100000
seq $rows | sed 's/.*/{"row":"k&","value":"v"}/' >"$D/rows.jsonl"
# A slow source, such as a download.
mkfifo "$D/source"
{ for ((at = 1; at <= rows; at += 1000)); do sed -n "$at,$((at + 999))p" "$D/rows.jsonl"; sleep 0.4; done; } >"$D/source" 2>/dev/null & PID[source]=$!
$L import - <"$D/source" >"$D/import.log" 2>&1 & PID[import]=$!
has_bookmark() { [ -n "$(find "$XDG_STATE_HOME" -type f -name '*-of-*')" ]; }
within 60 has_bookmark || finish 2 "NOT REACHED: the import wrote no bookmark: $(tail -1 "$D/import.log")"
sleep 3
! gone import || finish 2 "NOT REACHED: the import has ended"
kill -STOP "${PID[import]}"
# With -f the file system's own journal is written first, as it is every 30 s and at any program's fsync.
[ -n "${CONTROL_RUN:-}" ] || xfs_io -x -c 'shutdown -f' "$D/disk" || finish 2 "SETUP: could not shut XFS down"
stop import source
umount "$D/disk" && mount -o loop "$D/disk.img" "$D/disk" || finish 2 "SETUP: could not mount again"

for try in 1 2; do $L import "$D/rows.jsonl" --resume >"$D/resume.log" 2>&1; code=$?; ((code)) || break; done
count=$($L scan --row-prefix k | wc -l)
((code == 0 && count == rows)) && finish 0 "RIGHT: --resume has finished the import"
finish 1 "WRONG: --resume exits $code at try $try, with $count of $rows rows there: $(tr '\n' ' ' <"$D/resume.log" | cut -c1-330)"
