#!/usr/bin/env python3
"""Looks for dead values and deleted names in every file of five nodes, which are under load and are killed meanwhile.
All must be found at first, and the live ones at the end too.

Usage: unshare --net erasure.py NEW_FOLDER erasure 0 SEED BUILD
"""
import base64
import re
import time
from collections import Counter

import lhstore

import faults
from faults import CLUSTER, NODES, cli, folder, rng, say

KINDS = ["live", "deleted", "overwritten", "swept"]
SIZES = [40, 700, 3000, 100_000]
marks: dict[bytes, str] = {}


def mark(kind: str) -> bytes:
    """It is random, so that compression leaves it as it is."""
    text = base64.b64encode(rng.randbytes(18), b"_-")
    marks[text] = kind
    return b"%" + text + b"%"


def search() -> Counter:
    """Counts the marks of each kind in each folder."""
    found = set()
    for path in folder.glob("n*/data/**/*"):
        try:
            found |= {(marks[text], path.parent.name + "/*" + path.suffix, text)
                      for text in re.findall(rb"%([\w-]{24})", path.read_bytes()) if text in marks}
        except (FileNotFoundError, IsADirectoryError):
            pass
    return Counter((kind, place) for kind, place, _ in found)


def erase() -> None:
    faults.record("first", faults.new, "mix=2 grow=1 read=1".split())
    with lhstore.connect(CLUSTER) as store:
        keys = [(kind, f"erase/{kind}/{i}/".encode() + mark("name " + kind), SIZES[i % 4]) for kind in KINDS for i in range(100)]
        for kind, row, size in keys:
            store.transact(lambda tx, kind=kind, row=row, size=size: tx.put(row, "v", mark(kind) + rng.randbytes(size)))
        faults.wipe(rng.choice(NODES))
        faults.healthy()
        first = search()
        say("at first:", dict(first))
        assert {kind for kind, _ in first} == set(marks.values()), "the search is blind"
        away = rng.choice(NODES)
        faults.kill(away)
        for kind, row, _ in keys:
            if kind in ("deleted", "overwritten"):
                store.transact(lambda tx, kind=kind, row=row: tx.delete(row, "v") if kind == "deleted" else tx.put(row, "v", b"new"))
        cli("delete", "--row-prefix", "erase/swept/")
        with store.snapshot() as snapshot:
            deleted = snapshot.timestamp()
    faults.start(away)
    while faults.healthy()["safePoint"] < deleted:
        time.sleep(0.5)
    due = time.monotonic() + faults.ERASE_SECONDS
    time.sleep(5)
    faults.crash(rng.choice(NODES))
    for extra in 0, 15, 30, 60:  # The later ones only show how late it is.
        time.sleep(max(0, due + extra - time.monotonic()))
        found = search()
        dead = {key: n for key, n in found.items() if key[0] not in ("live", "name live", "name overwritten")}
        say(f"{extra} s after they were due: dead {dead}, live {found.total() - sum(dead.values())}")
        if not dead:
            break
    cli("delete", "--row-prefix", "erase/")
    assert any(kind == "live" for kind, _ in found), "the search is blind"
    assert not dead and extra == 0, "dead values were left"


faults.main(faults.set_up, erase, faults.closing_checks)
