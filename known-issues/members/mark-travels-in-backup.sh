#!/usr/bin/env bash
# The restore command of 0.2.0 is tried on an empty 0.3.0 cluster, and is refused. That cluster is then filled by `import`, backed up,
# and restored whole by 0.3.0 into a second one, which 0.2.0 never touches. The second is upgraded. Right: it serves.
. "$(dirname "$0")/../lib/lib.sh"; . "$FAULTS/backup-lib.sh"
NEW=$L V2=$RELEASES/70fa7ee/bin/lhstore V3=$RELEASES/e2ab588/bin/lhstore
L=$V2; alone 0; fill 0 100; setup on 0 backup $D/old; stop n0
L=$V3; alone 1
[[ -n ${CONTROL_RUN:-} ]] || { $V2 restore --cluster $(at 1) $D/old >$D/o 2>&1; echo "0.2.0's restore exits $?: $(last $D/o)"; }
fill 1 1000; setup on 1 backup $D/b; stop n1
alone 2; setup on 2 restore $D/b; last $D/setup.log; setup on 2 status --check
kill ${PID[n2]}; wait ${PID[n2]}; L=$NEW; start n2 $(at 2) $(at 2)
within 20 on 2 status --check; sleep 3
on 2 get k1 --timeout 5s >$D/get 2>&1 && finish 0 "RIGHT: the upgraded cluster serves"
on 2 status | grep '^!'; on 2 restore --abandon; echo "after --abandon: $(count 2) keys"
alone 3; on 3 restore $D/b 2>&1 | tail -1; echo "restored by this release: $(count 3) keys"
finish 1 "WRONG: a wholly restored cluster stopped at its upgrade: $(last $D/get)"
