#!/usr/bin/env bash
# Three nodes have two loops each, and `status` lists them as 1, 2 and 3. Nodes 1 and 2 are lost, and the operator asks `recover`.
# Right: its plan, its advice and its report name only nodes that `status` lists, since the operator is to make sure that those
# are off. And `node drain` of an id that `status` does not list is refused, and drains no other node.
# CONTROL_RUN=1 gives each node one loop.
source "$(dirname "$0")/../lib/lib.sh"
source "$FAULTS/recover-lib.sh"
MEMORY=1536MiB SET=(--loops 2)
[[ ${CONTROL_RUN:-} ]] && SET=(--loops 1)
up 3 --buckets 8 --replicas 3
fill 1000
wrong=

SET=(--loops 1) MEMORY=512MiB
boot 4
within 60 sh -c "$L status | grep -q ':$((PORT + 4)) '" || finish 2 "the fourth node did not join"
$L status | grep -q '^5 ' && finish 2 "there is a node 5"
if $L node drain 5; then
  wrong+="\`node drain 5\` exits 0, and drains node $($L status | awk '$3 == "draining" { print $1 }'). "
  must $L node undrain 5
fi

healthy
listed=$($L status | awk '/^[0-9]/ { printf " %s ", $1 }')
lose 1 2
within 60 sh -c "$L recover >'$D/plan'; grep -q accept-loss '$D/plan'" || finish 2 "there is no plan: $(tail -1 "$D/plan")"
cat "$D/plan"
for id in $(grep -oP '(node |--lost )\K[0-9,]+' "$D/plan" | tr , '\n' | sort -nu); do
  [[ $listed == *" $id "* ]] || wrong+="\`recover\` names node $id. "
done
[[ -z $wrong ]] || finish 1 "\`status\` lists the nodes $(echo $listed). $wrong"
finish 0 "only listed nodes were named"
