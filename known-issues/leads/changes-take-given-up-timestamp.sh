#!/usr/bin/env bash
# A recovery gives up two nodes of three, which go on while the third is cut off. A reader saves a bare timestamp there, and
# a store that was already using the recovered cluster is given it. The control run saves a cursor.
# Right: "too old", or the key that the reader's snapshot lacked.
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/recover-lib.sh"
python_client
up 3
lose 1 2; use 3
(cd "$D" && within 90 recover_lost 1,2 --accept-loss) || finish 2 "the recovery failed"
"$PY" - "$(at 3)" "$D" >"$D/out" 2>&1 <<'PY' & PID[store]=$!
import lhstore, pathlib, sys, time
folder = pathlib.Path(sys.argv[2])
with lhstore.connect(sys.argv[1], timeout=90) as store:
    store.transact(lambda tx: (tx.get("later"), tx.put("later", "", b"1")))
    (folder / "written").write_text(str(store.transact(lambda tx: tx.timestamp())))
    while not (folder / "go").exists():
        time.sleep(0.1)
    timestamp, since = (folder / "since").read_text().split()
    while store.transact(lambda tx: tx.timestamp()) <= int(timestamp):
        time.sleep(0.5)
    try:
        with store.snapshot() as now:
            print(len(list(now.changes(int(since) if since == timestamp else since))))
    except lhstore.TooOldError:
        print("too old")
PY
within 90 test -s "$D/written" || finish 2 "the recovered cluster took no write: $(tail -n 1 "$D/out")"

signal STOP 3; use 1 2 3; SET=(--trust-disk); boot 1 2
"$PY" - "$(at 1 2)" "$(<"$D/written")" >"$D/since" <<'PY' || finish 2 "the given-up nodes serve nothing"
import lhstore, os, sys, time
with lhstore.connect(sys.argv[1], timeout=120) as store:
    # A recovery's timestamps begin some seconds ahead.
    while store.transact(lambda tx: tx.timestamp()) <= int(sys.argv[2]):
        time.sleep(0.5)
    with store.snapshot() as there:
        assert there.get("later") is None
        print(there.timestamp(), there.cursor() if os.environ.get("CONTROL_RUN") else there.timestamp())
PY
lose 1 2; signal CONT 3; touch "$D/go"; wait "${PID[store]}"
case $(tail -n 1 "$D/out") in
  0) finish 1 "WRONG: the timestamp was accepted, and the changes lack a key that its snapshot lacked too" ;;
  1 | "too old") finish 0 "RIGHT: the changes: $(<"$D/out")" ;;
  *) finish 2 "the store failed: $(tail -n 1 "$D/out")" ;;
esac
