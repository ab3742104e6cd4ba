#!/usr/bin/env python3
"""Checks the *.rec files of a folder against the promises, and perhaps that forgeries fail. Usage: judge.py FOLDER [forge]

Fields are parted by tabs. A key is "TABLE ROW COLUMN". A value is LENGTH:CRC, - for none, or ? for one that was not asked for.

  T timestamp asked got                 the oracle issued it between these moments of the machine's monotonic clock
  W id start isolation path (key value)...   about to commit. A start of 0 is not known yet
  C id commit start | A id | U id       it has committed (0: not told when) | it has not and never will | unknown
  Q id | G id status commit when        a copy goes to a gateway | its answer
  R snapshot id (key value)...          gets. An id with + has buffered writes
  S snapshot id kind low high order limit column-prefix (key value)...   a listing or a scan
  N snapshot id low high column-prefix keys rows                         a count
  D snapshot kind table since (key value commit)...                      changes, a feed's batch, or all keys at the end
  V prefix before after                 a deletion by a sweep         O id key    an observer's run
  Z asked got                           "too old"                     F most one two refused    forwards
  J job result nanoseconds              a step's end                  X ...       an answer that no page allows
"""
import random
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

RETENTION_SECONDS, ABSENT, NEVER = 10, "-", 1 << 63
Record = dict[str, list[list[str]]]


def pairs(fields: list[str]) -> dict[str, str]:
    return dict(zip(fields[::2], fields[1::2]))


@dataclass
class Transaction:
    start: int
    serializable: bool
    path: str
    writes: dict[str, str]
    commit: int = 0


class Judge:
    def __init__(self, record: Record) -> None:
        self.record, self.counts = record, Counter[str]()
        self.wrong: dict[str, list[object]] = defaultdict(list)
        self.sent = {f[0]: Transaction(int(f[1]), f[2] == "SERIALIZABLE", f[3], pairs(f[4:])) for f in record["W"]}
        self.outcomes()
        self.versions: dict[str, list[tuple[int, str]]] = defaultdict(list)
        for tx in sorted((tx for tx in self.sent.values() if tx.commit), key=lambda tx: tx.commit):
            for key, value in tx.writes.items():
                self.versions[key].append((tx.commit, value))
        self.keys = sorted(self.versions)
        self.sweeps: dict[str, list[tuple[int, int]]] = defaultdict(list)
        for prefix, before, after in record["V"]:
            self.sweeps[prefix].append((int(before), int(after)))
            self.counts["sweeps"] += 1
        self.refused = {f[0] for f in record["G"] if f[1] == "409"}
        self.depends: dict[str, list[str]] = defaultdict(list)
        for check in self.writers, self.gets, self.ranges, self.totals, self.changes, self.conflicts, self.observers, self.clock, self.rest:
            check()

    def demand(self, holds: object, promise: str, *what: object) -> None:
        if not holds:
            self.wrong[promise].append(what)

    def outcomes(self) -> None:
        """What clients were told must agree with itself, and with the witness's presence and timestamp in the end."""
        final = {key: int(commit) for f in self.record["D"] if f[1] == "final" for key, commit in zip(f[4::3], f[6::3])}
        told: dict[str, set[int]] = defaultdict(set)
        failed, copies, answers = {f[0] for f in self.record["A"]}, Counter(f[0] for f in self.record["Q"]), defaultdict(list)
        for name, commit, start in self.record["C"]:
            told[name].add(int(commit))
            self.sent[name].start = self.sent[name].start or int(start)
        for name, status, commit, _ in self.record["G"]:
            answers[name].append((status, commit))
            self.counts[f"gateway {status}" + " for an earlier copy" * (status == "200" and commit == "0")] += 1
        for name, given in answers.items():
            self.counts["gateway commits sent more than once"] += copies[name] > 1
            self.demand(sum(commit != "0" for _, commit in given) < 2, "gateway: at most once", name, given)
            if commits := {int(commit) for status, commit in given if status == "200"}:
                told[name] |= commits
            if any(status == "409" for status, _ in given) or sum(status in ("410", "503", "settled") for status, _ in given) == copies[name]:
                failed.add(name)
        for name, tx in self.sent.items():
            witness, times = f"default w{name} w", told.get(name, set()) - {0}
            self.demand(len(times) < 2 and not (name in told and name in failed), "P1: one outcome", name, times)
            tx.commit = max(times, default=0)
            if witness in tx.writes:
                self.demand(witness in final or name not in told, "P1: a commit is lost", name, times)
                self.demand(witness not in final or name not in failed, "P1: a failed commit took effect", name)
                self.demand(times <= {final.get(witness)} or witness not in final, "P1: another timestamp", name, times)
                tx.commit = tx.commit or final.get(witness, 0)
            else:
                self.demand(name in told or name in failed, "no outcome", name)
            self.demand(not tx.commit or tx.commit > tx.start, "P6: a commit before its start", name)
            self.counts["commits" if tx.commit else "aborts"] += 1
            if tx.commit:
                self.counts[f"commits by {tx.path}"] += 1
                self.counts["serializable commits"] += tx.serializable
            if name not in told and name not in failed and "observer" not in tx.path:
                self.counts["never told, " + ("committed" if tx.commit else "aborted")] += 1
        for name, in self.record["U"]:
            self.counts["unknown, " + ("committed" if self.sent[name].commit else "aborted")] += 1

    def last(self, key: str, snapshot: int) -> tuple[int, str]:
        versions = self.versions.get(key, ())
        at = bisect_left(versions, (snapshot, ""))
        return versions[at - 1] if at else (0, ABSENT)

    def allowed(self, key: str, snapshot: int) -> tuple[str, ...]:
        """Nobody is told when a sweep takes a key, so there are two answers while it runs, and for a key written meanwhile."""
        commit, value = self.last(key, snapshot)
        if sweeps := self.sweeps.get(key[:len("sorted s00/")]):
            if any(commit < before and after < snapshot for before, after in sweeps):
                return (ABSENT,)
            if any(commit < after and before < snapshot for before, after in sweeps):
                return value, ABSENT
        return (value,)

    def saw(self, snapshot: int, reader: str, key: str, value: str) -> None:
        tx = self.sent.get(reader.lstrip("+"))
        if reader[0] == "+" and (not tx or key in tx.writes):
            # Its writes are known only if it got as far as its commit. Each key is written once, but perhaps after this read.
            if not tx or value == tx.writes[key] or (value == "?" and tx.writes[key] != ABSENT):
                self.counts["own writes"] += 1
                return
            self.demand(tx.writes[key] == ABSENT and key.startswith("sorted s"), "own write unseen", reader, key)
        allowed = self.allowed(key, snapshot)
        if value not in allowed and not (value == "?" and allowed[0] != ABSENT):
            self.demand(False, "P2: wrong read", snapshot, reader, key, value, self.last(key, snapshot))
        self.counts["values and absences"] += 1
        if tx and tx.serializable:
            if tx.commit:
                self.demand(self.last(key, tx.commit) == self.last(key, snapshot), "P3: not serializable", reader, key)
            elif reader in self.refused:
                self.depends[reader].append(key)

    def writers(self) -> None:
        for name, tx in self.sent.items():
            for key in tx.writes if tx.commit and tx.start else ():
                self.demand(self.last(key, tx.commit)[0] < tx.start, "P3: concurrent writers", name, key)

    def gets(self) -> None:
        for snapshot, reader, *found in self.record["R"]:
            for key, value in pairs(found).items():
                self.saw(int(snapshot), reader, key, value)

    def between(self, low: str, high: str, columns: str) -> list[str]:
        keys = self.keys[bisect_left(self.keys, low):bisect_left(self.keys, high)]
        return [key for key in keys if key.split(" ")[2].startswith(columns)] if columns else keys

    def ranges(self) -> None:
        for snapshot, reader, kind, low, high, order, limit, columns, *fields in self.record["S"]:
            self.counts[f"{kind} reads"] += 1
            found, given = pairs(fields), fields[::2]
            self.demand(len(found) == len(given) and (order == "any" or given == sorted(given, reverse=order == "down")),
                        "P2: order or repeat", snapshot, kind, low)
            self.demand(all(low <= key < high and key.split(" ")[2].startswith(columns) for key in given) and len(given) <= (int(limit) or NEVER),
                        "P2: outside the range", snapshot, kind, low)
            if given and len(given) == int(limit):
                low, high = (given[-1], high) if order == "down" else (low, given[-1])
            for key in {*self.between(low, high, columns), *given}:
                self.saw(int(snapshot), reader, key, found.get(key, ABSENT))

    def totals(self) -> None:
        for snapshot, _, low, high, columns, keys, rows in self.record["N"]:
            self.counts["counts"] += 1
            allowed = {key: self.allowed(key, int(snapshot)) for key in self.between(low, high, columns)}
            least, most = [k for k, v in allowed.items() if ABSENT not in v], [k for k, v in allowed.items() if v[0] != ABSENT]
            fewest, all_rows = (len({key.split(" ")[1] for key in some}) for some in (least, most))
            self.demand(len(least) <= int(keys) <= len(most) and fewest <= int(rows) <= all_rows, "wrong count", snapshot, low, high, keys, len(most))

    def changes(self) -> None:
        events = sorted((commit, key) for key, versions in self.versions.items() for commit, _ in versions)
        for until, kind, table, since, *fields in self.record["D"]:
            self.counts[f"lists of {kind}"] += 1
            snapshot, given = int(until), set(fields[::3])
            self.demand(3 * len(given) == len(fields), "changes: repeat", until)
            for key, value, commit in zip(fields[::3], fields[1::3], fields[2::3]):
                self.saw(snapshot, "-", key, value)
                swept = value == ABSENT and key[:len("sorted s00/")] in self.sweeps
                self.demand(key.startswith(table + " ") and (swept or int(commit) == self.last(key, snapshot)[0])
                            and (kind == "feed" or int(commit) >= int(since)), "changes: invented", until, key, commit)
            for _, key in events[bisect_left(events, (int(since), "")):bisect_left(events, (snapshot, ""))]:
                if key.startswith(table + " ") and key not in given:
                    self.demand(since == "0" and ABSENT in self.allowed(key, snapshot), "changes: missing", kind, since, until, key)

    def conflicts(self) -> None:
        """A gateway's 409 means that one of the commit's keys has been written since its snapshot."""
        for name in self.refused:
            tx = self.sent[name]
            self.demand(any(self.last(key, NEVER)[0] >= tx.start or key[:len("sorted s00/")] in self.sweeps for key in [*tx.writes, *self.depends[name]]),
                        "gateway: a conflict with nothing", name)

    def observers(self) -> None:
        runs: dict[str, list[Transaction]] = defaultdict(list)
        for name, key in self.record["O"]:
            if name in self.sent and self.sent[name].commit:
                runs[key].append(self.sent[name])
        for key in {*runs, *self.between("default n", "default o", "o")}:
            changes, done = self.versions.get(key, []), sorted(runs[key], key=lambda tx: tx.start)
            self.counts.update({"observed changes": len(changes), "committed runs": len(done)})
            self.demand(len(done) <= len(changes), "observer: twice", key)
            self.demand(all(a.commit < b.start for a, b in zip(done, done[1:])), "observer: overlap", key)
            self.demand(not changes or (done and done[-1].start > changes[-1][0]), "observer: missed", key)

    def clock(self) -> None:
        issued = [tuple(map(int, f)) for f in self.record["T"]]
        self.counts["timestamps"] = len(issued)
        issued += [(int(commit), 0, int(when)) for _, _, commit, when in self.record["G"] if commit != "0"]
        issued += [(self.sent[name].commit, -1, int(when)) for name, status, commit, when in self.record["G"] if (status, commit) == ("200", "0")]
        for timestamp, times in Counter(timestamp for timestamp, asked, _ in issued if asked >= 0).items():
            self.demand(times == 1, "P6: repeated", timestamp)
        first_above = NEVER
        for timestamp, asked, got in sorted(issued, reverse=True):
            self.demand(asked <= first_above, "P2, P6: went back", timestamp)
            first_above = min(first_above, got)

    def rest(self) -> None:
        for asked, got in self.record["Z"]:
            self.counts["too old"] += 1
            self.demand(int(got) - int(asked) > (RETENTION_SECONDS - 3) * 1e9, "too old too soon", asked, got)
        for most, one, two, refused in (map(int, f) for f in self.record["F"]):
            self.counts.update({"one forward": one, "two forwards": two, "third forward refused": refused})
            self.demand(most <= 2, "P4: forwards", most)
        for f in self.record["X"]:
            self.demand(False, "unexpected answer", *f)
        for job, result, took in self.record["J"]:
            self.demand("TooOld" not in result or "standby" in job or int(took) > (RETENTION_SECONDS - 3) * 1e9, "too old too soon", job, took)
            self.demand(job not in ("outcome", "close") or result == "ok", "unexpected answer", job, result)
        self.demand(self.counts["commits"] and self.counts["lists of final"], "empty record")


def forgeries(record: Record, judge: Judge) -> Iterator[tuple[str, str, Record]]:
    """Each changes one real line. It yields a name, the complaint that must follow, and the lines that replace those of their kind."""
    def edit(name: str, complaint: str, kind: str, fits: Callable[[list[str]], object], instead: Callable[[list[str]], list[list[str]]]) -> Iterator:
        lines = record[kind]
        if fitting := [i for i, f in enumerate(lines) if fits(f)]:
            at = random.choice(fitting)
            yield name, complaint, {kind: lines[:at] + instead(lines[at]) + lines[at + 1:]}

    def older(f: list[str]) -> str:
        return judge.last(f[2], judge.last(f[2], int(f[0]))[0])[1]

    def steady(f: list[str], kind: str) -> bool:
        return f[2] == kind and len(f) > 13 and f[1][0] != "+" and not f[10].startswith("sorted s2")

    def witnessed(f: list[str]) -> bool:
        return f"default w{f[0]} w" in judge.sent[f[0]].writes

    def skewed(f: list[str]) -> bool:
        return any(judge.last(key, judge.sent[f[0]].commit)[0] > int(snapshot) for snapshot, key in got.get(f[0], ()))

    got = {f[1]: [(f[0], key) for key in f[2::2]] for f in record["R"]}
    read = "P2: wrong read"
    yield from edit("a stale value", read, "R", lambda f: f[1][0] != "+" and f[2].startswith("default") and older(f) != f[3], lambda f: [[*f[:3], older(f)]])
    yield from edit("an invented value", read, "R", lambda f: f[1][0] != "+", lambda f: [[*f[:3], "1:1"]])
    yield from edit("an own write unseen", "own write unseen", "R", lambda f: f[1][1:] in judge.sent and f[2] in judge.sent[f[1][1:]].writes and f[3] != ABSENT,
                    lambda f: [[*f[:3], ABSENT]])
    for kind in "ordered", "listing", "scan", "gateway scan":
        yield from edit(f"a key less in: {kind}", read, "S", lambda f, kind=kind: steady(f, kind), lambda f: [[*f[:6], "0", *f[7:10], *f[12:]]])
    yield from edit("rows out of order", "P2: order or repeat", "S", lambda f: steady(f, "ordered"), lambda f: [[*f[:8], *f[10:], *f[8:10]]])
    yield from edit("a key twice", "P2: order or repeat", "S", lambda f: steady(f, "scan"), lambda f: [[*f, *f[8:10]]])
    yield from edit("another table's key", "P2: outside the range", "S", lambda f: steady(f, "scan"), lambda f: [[*f, "other r1 c1", "0:0"]])
    yield from edit("a count too high", "wrong count", "N", lambda f: f[3] < "sorted s2", lambda f: [[*f[:5], str(int(f[5]) + 1), f[6]]])
    for kind in "changes", "feed":
        yield from edit(f"a key less in: {kind}", "changes: missing", "D", lambda f, kind=kind: f[1] == kind and f[3] != "0" and len(f) > 6 and int(f[6]) > int(f[3])
                        and not f[4].startswith("sorted s2"), lambda f: [f[:4] + f[7:]])
    yield from edit("a lost commit", "P1: a commit is lost", "D", lambda f: f[1:3] == ["final", "default"],
                    lambda f: [f[:(at := f.index(f"default w{next(filter(witnessed, record['C']))[0]} w"))] + f[at + 3:]])
    yield from edit("a failed commit that shows", "P1: a failed commit took effect", "A", lambda f: True,
                    lambda f: [f, [next(c[0] for c in record["C"] if witnessed(c))]])
    yield from edit("a lost update", "P3: concurrent writers", "W", lambda f: judge.sent[f[0]].commit and judge.last(f[4], int(f[1]))[0],
                    lambda f: [[f[0], str(judge.last(f[4], int(f[1]))[0]), *f[2:]]])
    yield from edit("write skew", "P3: not serializable", "W", skewed, lambda f: [[*f[:2], "SERIALIZABLE", *f[3:]]])
    yield from edit("a copy commits again", "gateway: at most once", "G", lambda f: f[2] != "0", lambda f: [f, [*f[:2], str(int(f[2]) + 1), f[3]]])
    yield from edit("409 for a copy that committed", "P1: a failed commit took effect", "G", lambda f: f[1:3] == ["200", "0"], lambda f: [[f[0], "409", *f[2:]]])
    yield from edit("a missed notification", "observer: missed", "O", lambda f: f[0] in judge.sent and judge.sent[f[0]].commit and len(judge.versions[f[1]]) == 1, lambda f: [])
    yield from edit("a second run", "observer: twice", "O", lambda f: f[0] in judge.sent and judge.sent[f[0]].commit and len(judge.versions[f[1]]) == 1, lambda f: [f, f])
    yield from edit("a repeated timestamp", "P6: repeated", "T", lambda f: True, lambda f: [f, f])
    yield from edit("a stale snapshot", "P2, P6: went back", "T", lambda f: True, lambda f: [f, [str(int(f[0]) - 1), str(int(f[2]) + 1), str(int(f[2]) + 2)]])
    yield from edit("three forwards", "P4: forwards", "F", lambda f: True, lambda f: [["3", *f[1:]]])
    yield from edit("early clean-up", "too old too soon", "Z", lambda f: True, lambda f: [[f[1], f[1]]])


def load(folder: Path) -> Record:
    record: Record = defaultdict(list)
    for path in sorted(folder.glob("*.rec")):
        for line in path.open():
            if line.endswith("\n"):
                kind, *fields = line[:-1].split("\t")
                record[kind].append(fields)
    return record


def main(folder: str, forge: str = "") -> bool:
    record = load(Path(folder))
    judge = Judge(record)
    print("counts:", dict(sorted(judge.counts.items())))
    print("steps that failed:", dict(Counter(result for _, result, _ in record["J"] if result != "ok")))
    for promise, cases in judge.wrong.items():
        print(f"VIOLATION {promise}: {len(cases)}", *(str(case)[:400] for case in cases[:6]), sep="\n  ")
    failed = bool(judge.wrong)
    if forge and not failed:
        # A sample of the longer reads is enough, and much quicker.
        record["S"] = random.sample(record["S"], min(1500, len(record["S"])))
        record["N"], record["J"] = record["N"][:20], []
        caught = {name: complaint in Judge(record | lines).wrong for name, complaint, lines in forgeries(record, judge)}
        print(f"forgeries caught: {sum(caught.values())} of {len(caught)}", *(f"MISSED {name}" for name in caught if not caught[name]))
        failed = not all(caught.values())
    return failed


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
