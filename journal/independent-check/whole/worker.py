#!/usr/bin/env python3
"""As Worker.java, through the Python client of this release or of 0.6.0, and through gateways.

Usage: worker.py ADDRESSES AGENT FOLDER NAME GATEWAYS JOB=THREADS...
"""
import base64
import http.client
import importlib.metadata
import itertools
import json
import os
import random
import ssl
import sys
import threading
import time
import traceback
import zlib
from collections.abc import Callable, Iterable
from pathlib import Path
from time import monotonic_ns as now
from typing import Any
from urllib.parse import urlencode

import lhstore

CLUSTER, AGENT, FOLDER, NAME, GATEWAYS = sys.argv[1], sys.argv[2], Path(sys.argv[3]), sys.argv[4], sys.argv[5].split(",")
OLD, TLS = importlib.metadata.version("lhstore") == "0.6.0", os.environ.get("LHSTORE_TLS")
RELEASE = "python-0.6.0" if OLD else "python"
OUT, NUMBERS, STOPPED = os.open(FOLDER / f"{NAME}.rec", os.O_WRONLY | os.O_CREAT | os.O_APPEND), itertools.count(), threading.Event()
Key = tuple[str, str, str]
Writes = dict[Key, bytes | None]
stores: list[tuple[str, lhstore.Store]] = []


def log(*fields: object) -> None:
    os.write(OUT, ("\t".join(map(str, fields)) + "\n").encode())


def pairs(found: Iterable[tuple[Key, bytes | None]]) -> list[str]:
    return [text for key, value in found for text in (" ".join(key), "-" if value is None else f"{len(value)}:{zlib.crc32(value)}")]


def new_id() -> str: return f"{NAME}-{next(NUMBERS)}"
def has_tables() -> bool: return not OLD and (FOLDER / "tables").exists()
def any_table() -> str: return random.choice(["default", "hashed", "sorted"]) if has_tables() else "default"
def within(table: str) -> dict[str, str]: return {} if table == "default" else {"table": table}
def common_row() -> str: return f"r{random.randrange(random.choice([12, 300, 300]))}"
def site() -> str: return f"s{random.randrange(random.choice([2, 24])):02}/"
def chance(one_in: int) -> bool: return random.randrange(one_in) == 0
def any_value() -> bytes | None: return None if chance(6) else random.randbytes(12) + bytes(random.choice([0, 0, 0, 300, 9000]))
def witness(name: str) -> Writes: return {("default", "w" + name, "w"): random.randbytes(12)}


def some_keys() -> list[Key]:
    if has_tables() and chance(3):
        return list({("sorted", f"{site()}p{random.randrange(120):03}", f"c{random.randrange(3)}") for _ in range(3)})
    return list({(any_table(), common_row(), f"c{random.randrange(8)}") for _ in range(random.randint(1, 4))})


def get(view: lhstore.Snapshot, name: str, keys: list[Key]) -> None:
    for table in {key[0] for key in keys}:
        found = view.get_all([key[1:] for key in keys if key[0] == table], **within(table))
        log("R", view.timestamp(), name, *pairs((key, found.get(key[1:])) for key in keys if key[0] == table))


def listing(view: lhstore.Snapshot, name: str) -> None:
    table, row, limit, back = any_table(), common_row(), random.randint(1, 8), chance(3)
    found = pairs(((table, row, column), value) for column, value in view.list(row, start="c1", stop="c7", limit=limit, reverse=back, **within(table)))
    log("S", view.timestamp(), name, "listing", f"{table} {row} c1", f"{table} {row} c7", "down" if back else "up", limit, "", *found)


def settle(name: str, handle: str) -> None:
    log("U", name)
    while True:
        try:
            commit = random.choice(stores)[1].outcome(handle)
            return log("C" if commit else "A", name, commit or 0, 0)
        except lhstore.UnavailableError:
            time.sleep(0.1)


def update() -> None:
    (path, store), keys, serializable, asked = random.choice(stores), some_keys(), chance(4), now()
    sent: list[Any] = []

    def attempt(tx: lhstore.Transaction) -> None:
        if sent:
            log("A", sent[0])
            sent.clear()
        name, writes, blind = new_id(), {key: any_value() for key in keys}, chance(5)
        if not blind:
            listing(tx, name) if chance(4) else get(tx, name, keys)
            log("T", tx.timestamp(), asked, now())
        writes |= witness(name) if "victim" in NAME or chance(4) else {}
        for (table, row, column), value in writes.items():
            tx.delete(row, column, **within(table)) if value is None else tx.put(row, column, value, **within(table))
        log("W", name, 0 if blind else tx.timestamp(), "SERIALIZABLE" if serializable else "SNAPSHOT", path, *pairs(writes.items()))
        sent[:] = name, tx, now()

    try:
        if chance(3):
            with store.begin(serializable=serializable) as tx:
                attempt(tx)
                tx.commit()
        else:
            store.transact(attempt, serializable=serializable)
    except lhstore.UnknownOutcomeError as error:
        settle(sent[0], error.handle)
        raise
    except lhstore.Error:
        if sent:
            log("A", sent[0])
        raise
    log("T", sent[1].commit_timestamp, sent[2], now())
    log("C", sent[0], sent[1].commit_timestamp, 0)


def in_order(view: lhstore.Snapshot, kind: str) -> None:
    prefix, limit = site(), random.choice([0, 5, 100])
    found = pairs((("sorted", r, c), v) for r, c, v in itertools.islice(view.scan(table="sorted", start=prefix, stop=prefix + "~"), limit or None))
    log("S", view.timestamp(), "-", kind, f"sorted {prefix}", f"sorted {prefix}~", "up", limit, "", *found)


def read() -> None:
    asked = now()
    with random.choice(stores)[1].snapshot() as view:
        if has_tables() and chance(2):
            in_order(view, "ordered")
        elif chance(20):
            table = any_table()
            found = pairs(((table, r, c), v) for r, c, v in view.scan(row_prefix="r1", **within(table)))
            log("S", view.timestamp(), "-", "scan", f"{table} r1", f"{table} r1~", "any", 0, "", *found)
        else:
            listing(view, "-") if chance(2) else get(view, "-", some_keys())
        log("T", view.timestamp(), asked, now())


def observe() -> None:
    def run(tx: lhstore.Transaction, row: str, column: str) -> None:
        name = new_id()
        get(tx, name, [("default", row, column)])
        ((_, *key), value), = (writes := witness(name)).items()
        tx.put(*key, value)
        log("O", name, f"default {row} {column}")
        log("W", name, tx.timestamp(), "SNAPSHOT", f"{RELEASE},observer", *pairs(writes.items()))

    with stores[0][1].observers.run("receipts", run, concurrency=2):
        STOPPED.wait()


def standby() -> None:
    """Its snapshots are the source's, and none is older than the one before."""
    with stores[0][1].snapshot() as view:
        if view.timestamp() < vars(KEPT).get("timestamp", 0):
            log("X", "a standby went back", view.timestamp())
        KEPT.timestamp = view.timestamp()
        get(view, "standby", [key for _ in range(8) for key in some_keys()])
        in_order(view, "standby")


def dump() -> None:
    """A promoted or restored cluster must have what its source had at SNAPSHOT."""
    with stores[0][1].snapshot() as view:
        for table in "default", "hashed", "sorted":
            found = pairs(((table, r, c), v) for r, c, v in view.scan(**within(table)))
            log("S", os.environ["SNAPSHOT"], "-", NAME, f"{table} ", f"{table} ~", "up" if table == "sorted" else "any", 0, "", *found)
    STOPPED.set()


def limited() -> None:
    """Its certificate reaches only the table `hashed`, whichever connection or process has been renewed meanwhile."""
    (path, store), name, key = random.choice(stores), new_id(), ("hashed", common_row(), "c0")
    writes = {key: any_value() or b""} | (witness(name) if (forbidden := chance(2)) else {})
    if call("POST", "/v1/read", {"keys": [cell(("default", "hot", "c0"))]}, also=403)[0] == 200:
        log("X", "a gateway lent its rights")
    with store.begin() as tx:
        get(tx, name, [key])
        log("W", name, tx.timestamp(), "SNAPSHOT", f"{path},limited", *pairs(writes.items()))
        try:
            for (table, row, column), value in writes.items():
                tx.put(row, column, value, **within(table))
            log("C", name, tx.commit(), 0)
            if forbidden:
                log("X", "a forbidden write has committed", name)
        except lhstore.UnknownOutcomeError as error:
            forbidden or settle(name, error.handle)
        except lhstore.Error as error:
            log("A", name)
            if not (forbidden and isinstance(error, lhstore.RefusedError)):
                raise


class GatewayError(Exception):
    pass


CONTEXT = ssl.create_default_context(cafile=f"{TLS}/ca.crt") if TLS else None
if CONTEXT:
    CONTEXT.load_cert_chain(f"{TLS}/tls.crt", f"{TLS}/tls.key")
KEPT = threading.local()


def call(method: str, path: str, body: object = None, hang_up: bool = False, also: int = 200) -> tuple[int, dict[str, Any]]:
    """Goes to any gateway. The status is 0 if no answer came."""
    address = random.choice(GATEWAYS)
    connection = vars(KEPT).pop(address, None) or (
        http.client.HTTPSConnection(address, timeout=8, context=CONTEXT) if TLS else http.client.HTTPConnection(address, timeout=8))
    try:
        connection.request(method, path, json.dumps(body).encode() if isinstance(body, dict) else body)
        if hang_up:
            time.sleep(random.random() / 100)
            raise ConnectionAbortedError
        response = connection.getresponse()
        answer = json.loads(response.read())
    except (OSError, http.client.HTTPException):
        connection.close()
        return 0, {}
    vars(KEPT)[address] = connection
    if response.status not in (200, 409, 410, 503, 504, also):
        log("X", "gateway", response.status, answer)
    return response.status, answer


def ask(method: str, path: str, body: object = None) -> dict[str, Any]:
    for _ in range(4):
        status, answer = call(method, path, body)
        if status == 200:
            return answer
    raise GatewayError(status)


def cell(key: Key) -> dict[str, Any]: return within(key[0]) | {"row": key[1], "column": key[2]}
def time_of(snapshot: str) -> int: return int(snapshot.split("@")[0])


def cells(entries: list[dict[str, Any]]) -> list[str]:
    return pairs(((e.get("table", "default"), e["row"], e["column"]),
                  base64.b64decode(e["valueBase64"]) if "valueBase64" in e else e["value"].encode() if "value" in e else None) for e in entries)


def pages(path: str, **query: object) -> tuple[str, list[str]]:
    """Each page may come from another gateway."""
    answer = ask("GET", f"{path}?{urlencode(query)}")
    snapshot, found = answer["snapshot"], cells(answer["entries"])
    while "next" in answer:
        answer = ask("GET", f"{path}?{urlencode(query | {'page': answer['next']})}")
        found += cells(answer["entries"])
    return snapshot, found


def send_copy(name: str, body: dict[str, Any], hang_up: bool = False) -> int:
    log("Q", name)
    status, answer = call("POST", "/v1/commit", body, hang_up)
    log("G", name, status, answer.get("timestamp", 0), now())
    if status == 504 and chance(2):
        settled, outcome = call("POST", "/v1/outcome", {"handle": answer["handle"]})
        if settled == 200:
            log("G", name, 200 if outcome["committed"] else "settled", outcome.get("timestamp", 0), now())
    return status


def in_thread(function: Callable[[], object]) -> threading.Thread:
    thread = threading.Thread(target=function)
    thread.start()
    return thread


def gateway_update() -> None:
    """Copies of a commit go side by side, after a caller's hang-up, and again up to long after the retention time."""
    name, keys, others, asked = new_id(), some_keys(), some_keys() * chance(3), now()
    answer = ask("POST", "/v1/read", {"keys": [cell(key) for key in keys + others]})
    snapshot, start, serializable = answer["snapshot"], time_of(answer["snapshot"]), bool(others)
    log("T", start, asked, now())
    log("R", start, name, *cells(answer["entries"]))
    checked = {"reads": [cell(key) for key in others]}
    if serializable and chance(2):
        table, row = any_table(), common_row()
        found = pages(f"/v1/rows/{row}", snapshot=snapshot, limit=3, **within(table))[1]
        log("S", start, name, "listing", f"{table} {row} ", f"{table} {row} ~", "up", 0, "", *found)
        checked["listings"] = [cell((table, row, ""))]

    def commit(name: str, isolation: str, checked: dict[str, Any]) -> None:
        writes = {key: any_value() for key in keys} | witness(name)
        body = checked | {"snapshot": snapshot, "writes": [
            cell(key) | ({"deleted": True} if value is None else {"valueBase64": base64.b64encode(value).decode()}) for key, value in writes.items()]}
        log("W", name, start, isolation, "gateway", *pairs(writes.items()))
        twins = [in_thread(lambda: send_copy(name, body, chance(3))) for _ in range(random.choice([0, 0, 1, 2]))]
        for hang_up in chance(6), *[False] * 20:
            if send_copy(name, body, hang_up) in (200, 409, 410):
                break
            time.sleep(0.2)
        if chance(4):
            send_copy(name, body)
        if chance(5):
            in_thread(lambda: (STOPPED.wait(random.uniform(0, 40)), send_copy(name, body)))
        for twin in twins:
            twin.join()

    # Other writes with the same snapshot are another transaction.
    rival = in_thread(lambda: chance(6) and commit(new_id(), "SNAPSHOT", {}))
    commit(name, "SERIALIZABLE" if serializable else "SNAPSHOT", checked)
    rival.join()


def gateway_put() -> None:
    name, asked = new_id(), now()
    ((_, row, column), value), = (writes := witness(name)).items()
    log("W", name, 0, "SNAPSHOT", "gateway,put", *pairs(writes.items()))
    status, answer = call("PUT", f"/v1/rows/{row}/{column}", value)
    if status == 200:
        log("T", answer["timestamp"], asked, now())
    if status in (200, 503):
        log("C" if status == 200 else "A", name, answer.get("timestamp", 0), 0)


def gateway_scan() -> None:
    table, asked, columns = "sorted" if has_tables() and chance(2) else any_table(), now(), random.choice(["", "", "c1"])
    prefix = site() if table == "sorted" else f"r1{random.randrange(10)}"
    rows = {"fromRow": prefix, "toRow": prefix + "~"} if table == "sorted" and chance(2) else {"rowPrefix": prefix}
    snapshot, found = pages("/v1/scan", limit=random.choice([7, 50, 1000]), columnPrefix=columns, **rows, **within(table))
    log("T", time_of(snapshot), asked, now())
    log("S", time_of(snapshot), "-", "gateway scan", f"{table} {prefix}", f"{table} {prefix}~", "up" if table == "sorted" else "any", 0, columns, *found)


def repeat(job: str) -> None:
    while not STOPPED.wait(random.random() * (0.6 if job in ("gateway_scan", "gateway_put") else 0.15)):
        began, result = now(), "ok"
        try:
            globals()[job]()
        except (lhstore.ConflictError, lhstore.UnavailableError, lhstore.TooOldError, lhstore.UnknownOutcomeError, GatewayError) as error:
            result = type(error).__name__
        except Exception as error:  # noqa: BLE001 The judge fails the run for it.
            traceback.print_exc()
            log("X", job, repr(error))
        log("J", f"python {job}", result, now() - began)


def main() -> None:
    for linked, timeout in (False, 15), (True, 15), (False, 1), (True, 2):
        stores.append((RELEASE + ",linked" * linked, lhstore.connect(CLUSTER, tls=TLS, link=AGENT if linked else None, timeout=timeout)))
    for job, threads in (word.split("=") for word in sys.argv[6:]):
        for _ in range(int(threads)):
            in_thread(lambda job=job: repeat(job))
    while not STOPPED.wait(0.3) and not (FOLDER / "stop").exists():
        pass
    STOPPED.set()
    while others := [thread for thread in threading.enumerate() if not thread.daemon and thread != threading.main_thread()]:
        others[0].join()
    for _, store in stores:
        store.close()


if __name__ == "__main__":
    main()
