#!/usr/bin/env bash
# docs/changes.md and `changes --help`: --to takes "the same forms" as --from, the first of which is a cursor.
# The control run cuts the cursor down to its timestamp.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/history-lib.sh"
cluster 1 --replicas 1
cursor() { $L changes --from 0 2>&1 >/dev/null | sed -n 's/.*cursor //p'; }
from=$(cursor); $L put page title x; to=$(cursor)
[ -n "$from" ] && [ -n "$to" ] || finish 2 "no cursor"
out=$($L changes --from "$from" --to "$([ -n "${CONTROL_RUN:-}" ] && echo "${to%@*}" || echo "$to")" 2>&1) && finish 0 "it gave the changes"
$L changes --help | grep -q "in the same forms" || finish 0 "refused, as the help says"
finish 1 "changes --from CURSOR --to CURSOR: $(tail -1 <<<"$out")"
