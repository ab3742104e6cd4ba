#!/usr/bin/env bash
# Client.md: after a conflict `transact` joins a queue, and "a slow one usually runs twice". A worker has security.md's own example
# of rights, --read page: --write score:. Its serializable transaction of 0.3 s reads a page that a crawler writes every 50 ms.
# Right: it commits within its 30 s, or the manual says that it can't. In the control run it may also write page:.
source "$(dirname "$0")/../lib/lib.sh"
source "$HERE/../rights/rights-lib.sh"
python_client
up 1 --replicas 1
right=--read; [[ ${CONTROL_RUN:-} ]] && right=--write
team ranker $right page: --write score:
"$PY" "$HERE/slow_reader.py" "$(at 1)" "$C/client" "$C/client-ranker" >"$D/out" 2>"$D/err"; code=$?
[[ -s $D/out ]] || finish 2 "$(tail -1 "$D/err")"
((code == 0)) || ! grep -qiw 'turns\?' docs/security.md || finish 0 "the manual admits it"
finish $code "$(tail -1 "$D/out")"
