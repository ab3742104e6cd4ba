#!/usr/bin/env python3
"""Checks the *.rec files of a folder against the promises, allowing only the losses that `recover` printed.

Times are Unix microseconds. A value is the start of its writer, or - for none.
  K key position                          T timestamp asked answered
  W start began ended end key=value...    end is a commit timestamp, failed, unknown or restored
  R snapshot began ended key=value...     O start commit answered (0: not committed)
  L began ended first last since backup   a rebuilt range: its writes from the time `since`, or else above `backup`, may go
  C began ended start fate                a transaction that `recover` listed
  P began ended                           a client was paused
  E documented error                      X any other error
"""
import bisect
import collections
import dataclasses
import pathlib
import random
import sys

NEVER = 1 << 63


@dataclasses.dataclass
class Write:
    start: int
    began: int
    ended: int
    end: str
    values: dict
    commit: int = 0
    due: int = NEVER  # Every snapshot from this one on has it.
    fate: tuple = ()
    asked: bool = False


def load(folder):
    return [line.split() for file in sorted(pathlib.Path(folder).glob("*.rec")) for line in file.read_text().splitlines()]


def pairs(fields):
    return dict(field.split("=") for field in fields)


def judge(lines):
    """Returns the violations, and what was checked."""
    wrong, counts = [], collections.Counter()
    of = collections.defaultdict(list)
    for line in lines:
        of[line[0]].append(line[1:])
    position = {key: int(at) for key, at in of["K"]}
    writes = {int(f[0]): Write(*map(int, f[:3]), f[3], pairs(f[4:])) for f in of["W"]}
    reads = sorted(((*map(int, f[:3]), pairs(f[3:])) for f in of["R"]), key=lambda read: read[:3])
    losses = [tuple(map(int, f)) for f in of["L"]]
    stamps = [tuple(map(int, f)) for f in of["T"]]
    issued = {stamp: answered for stamp, _, answered in stamps}
    wrong += ["undocumented error: " + " ".join(f) for f in of["X"]]
    counts["too old"] = sum(f == ["SnapshotTooOldException"] for f in of["E"])
    for write in writes.values():
        write.commit = int(write.end) if write.end.isdigit() else 0
        counts["commits" if write.commit else write.end] += 1

    if len(issued) < len(stamps):
        wrong.append("a timestamp was issued twice")
    events = [(asked, 0, stamp) for stamp, asked, _ in stamps] + [(answered, 1, stamp) for stamp, _, answered in stamps]
    events += [(write.ended, 1, write.commit) for write in writes.values()]
    highest = 0
    for _, answer, stamp in sorted(events):
        if not answer and stamp <= highest:
            wrong.append(f"timestamp {stamp} was asked for after {highest} was known")
        highest = max(highest, stamp * answer)

    for start, commit, answered in (map(int, f) for f in of["O"]):
        write = writes[start]
        if commit and write.end == "failed":
            wrong.append(f"{start} failed, and its outcome is a commit")
        elif write.end == "unknown":
            write.commit, write.ended, write.end, write.asked = commit, answered, str(commit or "failed"), True
    for began, ended, start, fate in of["C"]:
        counts[fate] += 1
        if int(start) in writes:
            writes[int(start)].fate = (int(began), int(ended), fate)
            if fate != "rolled-back" and writes[int(start)].end == "failed":
                wrong.append(f"{start} failed, and recover says that it had committed")

    # The keys of a restore have the values of their first writers, so values are looked up by key.
    versions = collections.defaultdict(list)
    writer = {}
    for write in sorted(writes.values(), key=lambda write: write.start):
        write.due = write.commit + 1 if write.commit else NEVER
        for key, value in write.values.items():
            writer[key, value] = write
            if write.end != "failed":
                versions[key].append(write)
        if write.end == "restored":
            write.due = min(stamp for stamp, asked, _ in stamps if asked > write.ended)
    for snapshot, _, _, values in reads:
        for key, value in values.items():
            write = writer.get((key, value)) if value != "-" else None
            if write and write.end in ("unknown", "restored"):
                write.due = min(write.due, snapshot)

    known_by = {loss[1]: max(stamp for stamp, _, answered in stamps if answered < loss[1]) for loss in losses}

    def may_precede(write, time):
        """A client that was paused, or had to ask, learns late of a commit. Its timestamp then has to tell."""
        if not write.commit:
            return write.began < time
        late = write.asked or any(write.began < int(began) and int(ended) < write.ended for began, ended in of["P"])
        return write.ended < time or (late and write.commit < known_by[time])

    def may_be_lost(write, key, by):
        if write.end == "restored":
            return False
        if write.fate and write.fate[2] == "rolled-back" and write.fate[0] < by:
            return True
        return any(
            began < by and first <= position[key] <= last and may_precede(write, ended)
            and (not write.commit or (write.ended >= since if since else write.commit >= backup))
            for began, ended, first, last, since, backup in losses)

    for key, listed in versions.items():
        committed = [write for write in listed if write.commit]
        for one, other in zip(committed, committed[1:]):
            if other.start < one.commit and not may_be_lost(one, key, other.ended):
                wrong.append(f"{one.start} and {other.start} both wrote {key}")

    starts = {key: [write.start for write in listed] for key, listed in versions.items()}
    answers, gone, kept = {}, {}, {}
    recoveries = {loss[0] for loss in losses}
    for snapshot, began, ended, values in reads:
        # A read that overlaps a recovery is in an era of its own.
        era = sum(at < ended for at in recoveries)
        if any(loss[0] < ended and issued.get(snapshot, began) < loss[1] for loss in losses):
            era = (snapshot, began)
        for key, value in values.items():
            counts["values checked"] += 1
            what = f"{key} at {snapshot} is {value}"
            if answers.setdefault((snapshot, key), value) != value:
                wrong.append(f"{what}, and was {answers[snapshot, key]}")
            if any(issued.get(snapshot, NEVER) < loss[0] and loss[1] < began and loss[2] <= position[key] <= loss[3] for loss in losses):
                wrong.append(f"{what}, from a bucket that was rebuilt after that snapshot")
            older = versions[key][:bisect.bisect_left(starts.get(key, []), snapshot)]
            found, skipped = None, []
            for write in reversed(older):
                if write.values[key] == value and write.commit < snapshot and write.began < ended:
                    found = write
                    break
                if write.due <= snapshot:
                    skipped.append(write)
            if not found and value != "-":
                wrong.append(f"{what}, which nobody committed before it")
                continue
            if found and value != "-" and found.fate and found.fate[2] == "rolled-back" and found.fate[1] < issued.get(snapshot, 0):
                wrong.append(f"{what}, which recover rolled back")
            # An absence may be any older deletion's, so it shows less than a value does.
            for write in skipped:
                if not may_be_lost(write, key, ended):
                    wrong.append(f"{what}, and lacks {write.start}")
                if write.commit:
                    gone[write.start, key] = era
                if kept.get((write.start, key)) == era:
                    wrong.append(f"{what}, and lacks {write.start}, which an earlier snapshot since the last recovery had")
            if found and value != "-":
                if gone.get((found.start, key)) == era:
                    wrong.append(f"{what}, which had been lost")
                kept[found.start, key] = era
    counts["acknowledged writes lost, as reported"] = len(gone)
    counts["ranges rebuilt"] = len(losses)
    return wrong, counts


def doctor(lines):
    """Falsifies the record in several ways. Returns those that go unnoticed."""
    def changed(pick, change):
        index = random.choice([i for i, line in enumerate(lines) if pick(line)])
        return lines[:index] + [change(lines[index])] + lines[index + 1:]

    last = max((line for line in lines if line[0] == "R" and len(line) > 1000), key=lambda line: int(line[1]))
    seen = {field.split("=")[1] for field in last[4:]}
    newest = max((line for line in lines if line[0] == "W" and line[4].isdigit() and line[1] in seen), key=lambda line: int(line[1]))
    forgeries = {
        "a failed write is seen": changed(lambda line: line is newest, lambda line: line[:4] + ["failed"] + line[5:]),
        "a write is lost": changed(lambda line: line is last, lambda line: [field.replace("=" + newest[1], "=-") for field in line]),
        "a timestamp goes back": lines + [["T", "5", newest[3], newest[3]]],
        "no loss is reported": [line for line in lines if line[0] not in "LC"],
        "the backup is newer": [line[:6] + [str(NEVER)] if line[0] == "L" else line for line in lines],
    }
    return [name for name, forged in forgeries.items() if not judge(forged)[0]]


def report(folder):
    wrong, counts = judge(load(folder))
    print(folder, dict(counts), f"{len(wrong)} violations", *wrong[:15], sep="\n  ")
    return not wrong


if __name__ == "__main__":
    sys.exit(0 if report(sys.argv[1]) else 1)
