#!/usr/bin/env python3
"""Checks the records of Mixed.java against the promises. With a number, it also checks that as many forgeries fail.

Usage: judge.py FOLDER [FORGERIES]
"""
import random
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate
from pathlib import Path

IMPORTED, ABSENT, END = "=", "-", 1 << 63
Record = dict[str, list[list[str]]]


class Judge:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.problems = [f"unexpected error: {words}" for words in record["surprise"]]
        self.commits = {w[0]: int(w[1]) for w in record["commit"]}
        # A snapshot at a chosen time may share it with a transaction, whose reads then can't be told apart.
        self.serializable = {w[0] for w in record["commit"] if w[2] == "SERIALIZABLE"} - {w[0] for w in record["old"]}
        self.versions: dict[tuple[str, str], list[tuple[int, str]]] = defaultdict(list)
        writes = {(self.commits[start], row, column): value for start, row, column, value in record["write"] if start in self.commits}
        for (commit, row, column), value in sorted(writes.items()):
            self.versions[row, column].append((commit, value))
        # Nobody is told a page's timestamp. These are the highest snapshot that lacks the key, and the lowest that has it.
        self.imports = {(row, f"c{i:04}"): [int(before), int(after)] for row, keys, before, after, _ in record["import"] for i in range(int(keys))}
        self.columns: dict[str, list[str]] = defaultdict(list)
        for row, column in sorted({*self.versions, *self.imports}):
            self.columns[row].append(column)
        for check in self.gets, self.listings, self.writers, self.order, self.changes, self.queue, self.end:
            check()

    def demand(self, holds: bool, *what: object) -> None:
        if not holds:
            self.problems.append(" ".join(map(str, what)))

    def last(self, key: tuple[str, str], snapshot: int) -> tuple[int, str]:
        versions = self.versions.get(key, [])
        at = bisect_left(versions, (snapshot, ""))
        return versions[at - 1] if at else (0, ABSENT)

    def saw(self, start: str, key: tuple[str, str], value: str) -> None:
        snapshot = int(start)
        until = self.commits[start] if start in self.serializable else snapshot
        if bounds := self.imports.get(key):
            if value == IMPORTED:
                bounds[1] = min(bounds[1], snapshot)
                return
            bounds[0] = max(bounds[0], until)
        version = self.last(key, snapshot)
        self.demand(version[1] == value, "wrong read", start, key, value, version)
        self.demand(until == snapshot or version == self.last(key, until), "not serializable", start, key)

    def gets(self) -> None:
        for start, row, column, value in self.record["get"]:
            self.saw(start, (row, column), value)

    def listings(self) -> None:
        for start, row, low, high, backwards, limit, *entries in self.record["list"]:
            found = dict(zip(entries[::2], entries[1::2]))
            columns = self.columns[row][bisect_left(self.columns[row], low):bisect_left(self.columns[row], high)]
            columns = columns[::-1] if backwards == "true" else columns
            self.demand(entries[::2] == [c for c in columns if c in found][:int(limit)], "wrong columns", start, row)
            if len(found) == int(limit) and entries[-2] in columns:
                columns = columns[:columns.index(entries[-2]) + 1]
            for column in columns:
                self.saw(start, (row, column), found.get(column, ABSENT))

    def writers(self) -> None:
        for start, row, column, _ in self.record["write"]:
            if commit := self.commits.get(start):
                self.demand(self.last((row, column), commit)[0] < int(start), "lost update", start, row, column)
                if bounds := self.imports.get((row, column)):
                    bounds[0] = max(bounds[0], commit + 1)

    def order(self) -> None:
        ended = sorted((int(w[4]), int(w[1])) for w in self.record["commit"])
        highest = [0, *accumulate((commit for _, commit in ended), max)]
        for start, began in [(w[0], w[3]) for w in self.record["commit"]] + [(w[0], w[1]) for w in self.record["snapshot"]]:
            self.demand(int(start) > highest[bisect_left(ended, (int(began), 0))], "stale start", start)

    def changes(self) -> None:
        shown = defaultdict(set)
        for until, row, column, value, commit in self.record["change"]:
            if column != "receipt":
                shown[until].add((row, column))
                for snapshot in until, f"0{int(commit) + 1}":  # The 0 keeps it from naming a transaction.
                    self.saw(snapshot, (row, column), value)
        known = sorted([(low, high - 1, key) for key, (low, high) in self.imports.items()]
                       + [(commit, commit, key) for key in self.imports for commit, _ in self.versions.get(key, [])])
        for since, until in self.record["changes"]:
            for _, latest, key in known[bisect_left(known, (int(since),)):bisect_left(known, (int(until),))]:
                self.demand(latest >= int(until) or key in shown[until], "change left out", until, key)

    def queue(self) -> None:
        added, finished, back = ([(w[1], int(w[2])) for w in self.record[kind] if w[0] in self.commits] for kind in ("add", "finish", "back"))
        self.demand(sorted(item for item, _ in added) == sorted(item for item, _ in finished), "items are not finished once each")
        due, last, returned = dict(added), dict(finished), set(back)
        claims = {(item, int(number)): (int(at), int(end)) for item, number, at, end in self.record["claim"]}
        self.demand(len(claims) == len(self.record["claim"]), "two got one claim")
        for (item, number), (at, _) in claims.items():
            self.demand(due.get(item, END) <= at and number <= last.get(item, 0), "claimed too soon or too late", item)
            self.demand((item, number - 1) in returned or claims.get((item, number - 1), (0, 0))[1] <= at, "lease broken", item)

    def end(self) -> None:
        expected = {key: versions[-1][1] for key, versions in self.versions.items() if versions[-1][1] != ABSENT and key[0] != "index"}
        expected |= dict.fromkeys(self.imports, IMPORTED)
        final = {(row, column): value for row, column, value in self.record["final"]}
        self.demand(expected == {key: value for key, value in final.items() if key[1] != "receipt"}, "the last scan differs")
        for key, (lacks, has) in self.imports.items():
            self.demand(lacks < has, "no timestamp fits the import of", key, lacks, has)
            self.demand(final.get((key[0], "receipt")) == IMPORTED, "not observed", key)


def forged(record: Record, rng: random.Random) -> tuple[str, Record]:
    kind = rng.choice(["get", "list", "commit", "final", "claim", "isolation", "change"])
    if kind == "isolation":
        return kind, record | {"commit": [[*w[:2], "SERIALIZABLE", *w[3:]] for w in record["commit"]]}
    lines = list(record[kind])
    words = lines.pop(rng.choice([i for i, w in enumerate(lines) if kind != "list" or (len(w) > 6 and w[7] != IMPORTED)]))
    instead = {"get": [[*words[:3], "=forged"]], "list": [words[:6] + words[8:]], "claim": [words, words], "change": [[*words[:4], "1"]]}
    return kind, record | {kind: lines + instead.get(kind, [])}


def main(folder: str, forgeries: str = "0") -> bool:
    record: Record = defaultdict(list)
    for path in Path(folder).glob("*.rec"):
        for kind, *words in map(str.split, path.read_text().splitlines()):
            record[kind].append(words)
    judge = Judge(record)
    print({kind: len(lines) for kind, lines in record.items()}, Counter(w[0] for w in record["failure"]), "serializable", len(judge.serializable))
    print(f"{len(judge.problems)} problems", *judge.problems[:20], sep="\n")
    attempts = (forged(record, random.Random(seed)) for seed in range(int(forgeries)))
    caught = Counter((kind, bool(Judge(forgery).problems)) for kind, forgery in attempts)
    print("forgeries caught:", caught)
    return bool(judge.problems) or not all(found for _, found in caught)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
