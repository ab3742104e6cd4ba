# shellcheck shell=bash
# follow_advice LOST ROW VALUE: twice, does whatever `status` advises, given that the disks of the nodes LOST are gone for good
# and that all others are current. It ends the script: 0 once ROW has VALUE, and 1 if it never does.
follow_advice() {
  local round id said=
  for round in 1 2; do
    [[ $($L get "$2" --timeout 4s 2>/dev/null) == "$3" ]] && finish 0 "RIGHT: the row is served, after $((round - 1)) rounds of advice"
    $L status >"$D/status" 2>/dev/null; grep '^!' "$D/status"
    for id in $(grep -oP 'node trust \K\d+' "$D/status" | sort -u); do $L node trust "$id"; done
    for id in $(grep -oP 'node remove \K\d+' "$D/status" | sort -u); do $L node remove "$id" --timeout 5s; done
    if grep -q 'lhstore recover' "$D/status"; then
      $L recover --timeout 4s >"$D/plan" 2>&1; said="\`recover\` exits $? with \"$(xargs -0 <"$D/plan" | tr -s "\n" " ")\""
      $L recover --lost "$1" --accept-loss --timeout 4s >"$D/recover" 2>&1; said+=", and with --lost $1 --accept-loss it exits $? with \"$(tail -1 "$D/recover")\""
      for id in $(cat "$D/plan" "$D/recover" | grep -oP 'node trust \K\d+' | sort -u); do $L node trust "$id"; done
    fi
    sleep 3
  done
  [[ $($L get "$2" --timeout 10s 2>/dev/null) == "$3" ]] && finish 0 "RIGHT: the row is served, after two rounds of advice"
  finish 1 "WRONG: the row is still not served; \`status\` names only the dead node and \`recover\`; $said"
}
