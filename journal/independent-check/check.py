#!/usr/bin/env python3
"""Checks the *.rec files of a folder against the promises. Usage: check.py FOLDER RETENTION_SECONDS [--doctor]

  T timestamp asked got       the oracle issued it between these two moments (the machine's monotonic nanoseconds)
  W start (key value)...      a transaction is about to commit; a value is LENGTH:DIGEST, or - for none
  C start commit | A start    it committed | the client was told that it did not and will not
  U start | P start           its outcome is unknown | it died once its primary had committed
  G snapshot (key value)...   gets        Y start key value        a get of its own write
  L snapshot prefix (k v)...  a listing   S snapshot (key value)... a scan
  Z open|past asked now       "too old" for a timestamp that was asked for then
  F most one two refused      forwards    J job result began ended
  H start length              `outcome` is asked with a handle of this length, which holds the primary
  X snapshot prefix (k v)...  a scan of the rows with a prefix             B name timestamp   a hold's snapshot was "too old"
  K handle                    that handle                                  E handle outcome   one that is cut or foreign was answered
  R start key -               an observer's run, which writes a receipt    I                  the observer came to rest at the end
  D from to key...            the keys that `changes` gave; their values are a G at the later snapshot
  N backup now (key -)...     a restored cluster's timestamp and pending notifications, after its scan as an S at the backup's

--doctor falsifies a record that passes, in one way at a time, and fails unless each is caught.
"""
import bisect
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

SECOND = 10**9


def pairs(fields):
    return zip(fields[::2], fields[1::2])


def is_unique(value):
    return value != "-" and int(value.split(":")[0]) >= 16


def check_changes(lists: Iterable[list[str]], writes: dict[int, dict[str, str]], commits: dict[int, int], undecided: set[int],
                  wrong: dict[str, list], counts: Counter) -> None:
    """A list has exactly the keys that were committed between its snapshots, once each, and perhaps those of unsettled writers."""
    events = sorted((commit, key) for start, commit in commits.items() for key in writes.get(start, ()))
    perhaps = {key: start for start in sorted(undecided, reverse=True) for key in writes[start]}
    for since, to, *keys in lists:
        first, last = (bisect.bisect_left(events, (int(timestamp), "")) for timestamp in (since, to))
        expected = {key for _, key in events[first:last]}
        counts.update({"lists of changes": 1, "changes": len(keys)})
        wrong["change missing"] += [(since, to, key) for key in expected - set(keys)]
        wrong["change invented"] += [(since, to, key) for key in set(keys) - expected if perhaps.get(key, int(to)) >= int(to)]
        wrong["change repeated"] += [(since, to)] * (len(set(keys)) < len(keys))


def check(lines, retention):
    wrong, counts, of = defaultdict(list), Counter(), defaultdict(list)
    for line in lines:
        of[line[0]].append(line)

    def fields(kinds):
        return (line.split()[1:] for kind in kinds for line in of[kind])

    def reads():
        for kind in "GLSX":
            for f in fields(kind):
                yield kind, int(f[0]), f[1] if kind in "LX" else "", f[2 if kind in "LX" else 1:]

    issued = [tuple(map(int, f)) for f in fields("T")]
    counts["timestamps"] = len(issued)
    wrong["P6 repeated"] = [t for t, n in Counter(t for t, _, _ in issued).items() if n > 1]
    first_got_above = float("inf")
    for timestamp, asked, got in sorted(issued, reverse=True):
        if first_got_above < asked:
            wrong["P6 went back"].append(timestamp)
        first_got_above = min(first_got_above, got)

    writes = {int(f[0]): dict(pairs(f[1:])) for f in fields("W")}
    aborted = {int(f[0]) for f in fields("A")}
    commits = {}
    for start, commit in (map(int, f) for f in fields("C")):
        if commits.setdefault(start, commit) != commit or start in aborted or commit <= start:
            wrong["P1 two outcomes"].append(start)
    wrong["P1 two outcomes"] += [f[0] for f in fields("P") if int(f[0]) in aborted]
    wrong["own write"] = [f for f in fields("Y") if writes[int(f[0])][f[1]] != f[2]]
    undecided = writes.keys() - commits.keys() - aborted
    counts.update(commits=len(commits), aborts=len(aborted), unknown=len(of["U"]), never_settled=len(undecided - {int(f[0]) for f in fields("R")}))

    # One that never settled has committed if somebody saw it: before that snapshot, and before its keys' next writer.
    author = {kv: start for start in undecided for kv in writes[start].items() if is_unique(kv[1])}
    seen = {}
    for _, snapshot, _, found in reads() if author else ():
        for start in filter(None, map(author.get, pairs(found))):
            seen[start] = min(seen.get(start, snapshot), snapshot)
    long = {start for start, written in writes.items() if "~" in next(iter(written))}
    handles = {(int(start), int(length)) for start, length in fields("H") if int(start) in long}
    wrong["long primary"] = [start for start, length in handles if length > 100]
    if long:
        unknown, asked = {int(f[0]) for f in fields("U")}, {start for start, _ in handles}
        for name, starts in {"": long, " unknown": long & unknown, " asked": asked}.items():
            counts[f"long{name}, committed"] = len(starts & commits.keys())
            counts[f"long{name}, aborted"] = len(starts & aborted)
        counts.update({"long never settled": len(long & undecided), "long never settled, seen": len(long & seen.keys())})
    check_changes(fields("D"), writes, commits, undecided, wrong, counts)
    writers, perhaps = defaultdict(list), defaultdict(list)
    for start in sorted([*commits, *seen]):
        for key in writes[start]:
            writers[key].append(start)
    for start, snapshot in seen.items():
        if snapshot <= start:
            wrong["P2 wrong value"].append((snapshot, start))
        commits[start] = min([snapshot] + [s for key in writes[start] for s in writers[key] if s > start]) - 1
    for start in undecided:
        for key, value in writes[start].items():
            if not is_unique(value):
                perhaps[key, value].append(start)

    times = {}
    for key, starts in writers.items():
        wrong["P3 overlap"] += [(key, a, b) for a, b in zip(starts, starts[1:]) if commits[a] >= b]
        times[key] = [commits[start] for start in starts]
    keys = sorted(writers)
    for kind, snapshot, prefix, found in reads():
        counts[{"G": "gets", "L": "listings", "S": "scans", "X": "filtered scans"}[kind]] += 1
        answer = dict(pairs(found))
        if kind != "G":
            if 2 * len(answer) != len(found) or (kind == "L" and sorted(answer) != found[::2]):
                wrong["P2 order or repeat"].append((kind, snapshot))
            for key in keys[bisect.bisect_left(keys, prefix):bisect.bisect_left(keys, prefix + "\x7f")]:
                answer.setdefault(key, "-")
        for key, value in answer.items():
            index = bisect.bisect_left(times.get(key, ()), snapshot)
            start = writers[key][index - 1] if index else 0
            expected = writes[start][key] if index else "-"
            if value == expected:
                counts["absences" if value == "-" else "values of 1 MiB or more" if value.find(":") > 6 else "values"] += 1
            elif any(start < other < snapshot for other in perhaps.get((key, value), ())):
                counts["reads left undecided"] += 1
            else:
                wrong["P2 wrong value"].append(f"{kind} of {key} at {snapshot}: {value}, not {expected} of {start}")

    # A run has committed if its receipt was ever seen, and the closing scan sees all. `commits` is then an upper bound.
    runs, saw = defaultdict(list), {(int(f[0]), *f[1:]) for f in fields("G") if len(f) == 3}
    for start, key in sorted((int(f[0]), f[1]) for f in fields("R") if int(f[0]) in commits):
        runs[key].append(start)
    possible = Counter(key for start in undecided - seen.keys() for key in writes[start])
    observed = {key: writers.get(key, []) for key in {*runs, *(k for k in keys if k.endswith(("/o", "/t")))}}

    def handles(run, change, key):
        return run > commits[change] or (run > change and (run, key, writes[change][key]) in saw)

    for key, changes in observed.items():
        counts.update({"observed changes": len(changes), "runs committed": len(runs[key])})
        if len(runs[key]) > len(changes) + possible[key]:
            wrong["observer twice"].append((key, runs[key][-5:], changes[-5:]))
        wrong["observer overlap"] += [(key, a, b) for a, b in zip(runs[key], runs[key][1:]) if commits[a] >= b]
        if of["I"] and changes and not (runs[key] and handles(runs[key][-1], changes[-1], key)):
            wrong["observer lost"].append((key, runs[key][-5:], changes[-5:]))
    if observed and not of["I"]:
        wrong["observer never idle"].append(len(observed))
    for backup, now, *pending in fields("N"):
        held, pending = dict(pairs(next(f for f in fields("S") if f[0] == backup)[1:])), set(pending)
        wrong["P6 went back"] += [now] * (int(now) <= int(backup))
        for key, changes in observed.items():
            last = [change for change in changes if commits[change] < int(backup)][-1:]
            if last and not any(handles(run, last[0], key) and next(iter(writes[run])) in held for run in runs[key]):
                counts["pending in a backup"] += 1
                wrong["backup lost a notification"] += [(backup, key)] * (key not in pending)
    wrong["hold lost"], wrong["bad handle answered"] = of["B"], of["E"]

    # An open snapshot is held only while its client is connected: excuse it after a second without any timestamp.
    got = sorted(t[2] for t in issued)
    gaps = [(a, b) for a, b in zip(got, got[1:]) if b - a > SECOND]
    for kind, asked, now in fields("Z"):
        asked, now = int(asked), int(now)
        counts["too old, " + kind] += 1
        counts["youngest too old, ms"] = min(counts["youngest too old, ms"] or now, (now - asked) // 10**6)
        if now - asked < (retention - 3) * SECOND:
            wrong["too old too soon"].append((kind, asked, (now - asked) / SECOND))
        elif kind == "open" and not any(a < now and b > asked for a, b in gaps):
            wrong["open snapshot lost"].append((asked, (now - asked) / SECOND))
    for most, one, two, refused in (map(int, f) for f in fields("F")):
        counts.update({"one forward": one, "two forwards": two, "third refused": refused})
        wrong["P4 forwards"] += [most] * (most > 2)
    jobs = defaultdict(list)
    for job, result, began, ended in fields("J"):
        jobs[job, result].append((int(ended) - int(began)) // 10**6)
        wrong["undocumented error"] += [(job, began)] * (result in ("UNDOCUMENTED", "RefusedException"))
    if not counts["commits"] or not counts["scans"]:
        wrong["empty record"].append("no commit or no scan")
    return {k: v for k, v in wrong.items() if v}, counts, jobs


def forgeries(lines):
    """Yields a name, the violation that must be found, and {line number: its replacement}."""
    split = [line.split() for line in lines]

    def find(kind, test=lambda f: True):
        return next((i, f) for i, f in reversed(list(enumerate(split))) if f[0] == kind and test(f))

    def line(*fields):
        return " ".join(map(str, fields))

    commit = {f[1]: (i, int(f[2])) for i, f in enumerate(split) if f[0] == "C"}
    aborted = {f[1] for f in split if f[0] == "A"}
    history, end = defaultdict(list), len(lines)
    for f in sorted((f for f in split if f[0] == "W" and f[1] in commit), key=lambda f: int(f[1])):
        for key, value in pairs(f[2:]):
            history[key].append((f[1], value))
    s, scan = max(((i, f) for i, f in enumerate(split) if f[0] == "S"), key=lambda found: int(found[1][1]))
    key, value = next(kv for kv in pairs(scan[2:]) if len(history[kv[0]]) > 2 and history[kv[0]][-1][1] == kv[1]
                      and is_unique(kv[1]) and is_unique(history[kv[0]][-2][1]))
    (before, stale), (last, _) = history[key][-2:]
    at, bad = int(scan[1]), "P2 wrong value"
    yield "stale value", bad, {end: line("G", at, key, stale)}
    yield "lost value", bad, {end: line("G", at, key, "-")}
    yield "corrupt value", bad, {end: line("G", at, key, value + "0")}
    yield "read at the commit timestamp sees it", bad, {end: line("G", commit[last][1], key, value)}
    yield "a refused commit took effect", bad, {commit[last][0]: line("A", last)}
    gone = next(k for k, h in history.items() if len(h) > 1 and h[-1][1] == "-" and is_unique(h[-2][1]))
    yield "deleted value is back", bad, {end: line("G", at, gone, history[gone][-2][1])}
    _, w = find("W", lambda f: f[1] in aborted and is_unique(f[3]))
    yield "aborted value read", bad, {end: line("G", at, *w[2:4])}
    half = line("W", at + 1, "x/a 20:a x/b 20:b"), line("G", at + 9, "x/a 20:a x/b -")
    yield "half of a killed worker's commit", bad, dict(enumerate(half, end))
    yield "scan misses a key", bad, {s: line(*scan[:2], *(x for kv in pairs(scan[2:]) if kv[0] != key for x in kv))}
    yield "scan shows a stand-in primary", bad, {s: line(*scan, f"ff6c687072696dff{at:016x}/", "0:da39a3ee5e6b")}
    yield "scan repeats a key", "P2 order or repeat", {s: line(*scan, key, value)}
    i, f = find("L", lambda f: len(f) > 8 and "/c" in f[2])  # A receipt's commit is dated only by the reads that see it.
    yield "listing misses a key", bad, {i: line(*f[:-2])}
    yield "listing out of order", "P2 order or repeat", {i: line(*f[:3], *f[5:], *f[3:5])}
    yield "concurrent writers", "P3 overlap", {commit[before][0]: line("C", before, int(last) + 1)}
    yield "outcome changes", "P1 two outcomes", {end: line("A", last)}
    i, f = find("T")
    yield "timestamp repeats", "P6 repeated", {end: lines[i]}
    yield "snapshot misses an acknowledged commit", "P6 went back", {end: line("T", int(f[1]) - 1, int(f[3]) + 1, int(f[3]) + 2)}
    yield "own write unseen", "own write", {end: line("Y", last, key, stale)}
    yield "three forwards", "P4 forwards", {end: "F 3 0 0 0"}
    yield "history dropped early", "too old too soon", {end: line("Z past 0", SECOND)}
    yield "open snapshot dropped", "open snapshot lost", {end: line("Z open 0", 61 * SECOND)}
    yield "hold dropped", "hold lost", {end: "B nightly 1"}
    if any(f[0] == "D" for f in split):
        when = commit[last][1]
        yield "changes miss a key", "change missing", {end: line("D", when, when + 1)}
        yield "changes have a key of before", "change invented", {end: line("D", when + 1, when + 2, "x/never")}
        yield "changes repeat a key", "change repeated", {end: line("D", when, when + 1, key, key)}
    if any(f[0] == "I" for f in split):
        def run(start, seen_at):
            return [line("R", start, "x/o -"), line("W", start, f"x/z{start} 16:a"), line("G", seen_at, f"x/z{start} 16:a")]

        change, again = ([line("W", at + n, f"x/o 20:{n}"), line("C", at + n, at + n + 1)] for n in (1, 3))
        yield "change without a run", "observer lost", dict(enumerate(change, end))
        yield "change during the last run", "observer lost", dict(enumerate(change + again + run(at + 3 - 1, at + 9), end))
        yield "two runs for one change", "observer twice", dict(enumerate(change + run(at + 5, at + 7) + run(at + 8, at + 10), end))
        yield "runs overlap", "observer overlap", dict(enumerate(change + again + run(at + 5, at + 9) + run(at + 6, at + 9), end))
        restored = [line("S", at + 5), line("N", at + 5, at + 6)]
        yield "restore drops a notification", "backup lost a notification", dict(enumerate(change + restored, end))


def main(folder, retention, doctor=None):
    lines = [line for path in sorted(Path(folder).glob("*.rec")) for line in path.open() if line.endswith("\n")]
    wrong, counts, jobs = check(lines, int(retention))
    for (job, result), millis in sorted(jobs.items()):
        millis.sort()
        print(f"{job} {result}: {len(millis)}, p50 {millis[len(millis) // 2]} p99 {millis[len(millis) * 99 // 100]} max {millis[-1]} ms")
    print(dict(counts))
    for kind, cases in wrong.items():
        print("VIOLATION", kind, len(cases), *cases[:5], sep="\n  ")
    failed = bool(wrong)
    for name, expected, edits in forgeries(lines) if doctor and not failed else ():
        forged = [edits.get(i, line) for i, line in enumerate(lines)] + [v for i, v in edits.items() if i >= len(lines)]
        caught = expected in check(forged, int(retention))[0]
        print("caught:" if caught else "MISSED:", name)
        failed |= not caught
    print("FAILED" if failed else "PASSED")
    return failed


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
