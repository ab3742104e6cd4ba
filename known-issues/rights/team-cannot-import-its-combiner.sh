#!/usr/bin/env bash
# A certificate has what security.md says that a combiner needs: --write score: --write combiner:inlinks:. Its holder adds to a
# count, exports its queue's rows, imports that file again, and runs `import --finish`.
# Right: all of that stays within its rows, and succeeds.
# With CONTROL_RUN=1 the certificate may also write combiner:imported, a row that no page of the manual names.
source "$(dirname "$0")/../lib/lib.sh"
source "$HERE/rights-lib.sh"
python_client
up 1 --replicas 1
team ranker --write score: --write combiner:inlinks: ${CONTROL_RUN:+--write combiner:imported}
"$PY" - "$C" <<'PYTHON' || finish 2 "the addition failed"
import lhstore, os, sys
from lhstore.recipes import Combiner
with lhstore.connect(os.environ["LHSTORE_CLUSTER"], tls=sys.argv[1] + "/admin") as store:
    Combiner(store, "inlinks").define()
with lhstore.connect(os.environ["LHSTORE_CLUSTER"], tls=sys.argv[1] + "/client-ranker") as store:
    counts = Combiner(store, "inlinks")
    store.transact(lambda tx: counts.add(tx, {("score:1", "n"): 5}))
PYTHON
R=(--tls "$C/client-ranker")
must $L export "$D/queue.jsonl" --row-prefix combiner:inlinks: "${R[@]}"
[[ -s $D/queue.jsonl ]] || finish 2 "the queue is empty"
{ $L import "$D/queue.jsonl" "${R[@]}" && $L import --finish "${R[@]}"; } >"$D/out" 2>&1 && finish 0 "it imported its own queue"
finish 1 "it can't import the rows that it exported and may write: $(tail -1 "$D/out" | cut -c1-200)"
