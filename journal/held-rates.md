# Rates held for three minutes, beside 0.4.0 and PostgreSQL

The aim was twice the rate of 0.4.0 (b658f7cd), at 175 µs. **It is missed: 14,000 a second at 295 µs, which is 1.56 times the 9,000 that 0.4.0 has held at best.**
In the same benchmark 0.4.0 held only 6,400. That would make it 2.2 times, but the host disturbed its run at 8,000, so we don't claim it.

## Each alone, on 4a3c073f

These are open loops of 180 s, in this order, on one machine of 32 cores, as root. A rate rose by a fifth after a pass and fell by a fifth after a miss, and then took the middle. So each rate ran once. No answer was wrong.

| | offered | p50 | p99 | longest, ms | seconds over 50 ms | server µs | client µs | KB written | seconds that the host took from the six cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 10,000 | 17.3 | 134.1 | 459 | 40 | 437 | 321 | 14.5 | 1 |
| now | **14,000** | 21.9 | 45.6 | 141 | 13 | 295 | 219 | 14.1 | 0 |
| 0.4.0 | 8,000 | 14.3 | 115.7 | 455 | 32 | 477 | 343 | 15.1 | 40 |
| now | 16,800 | 46.1 | 1,003.5 | 4,424 | 161 | 287 | 198 | 13.9 | 16 |
| 0.4.0 | **6,400** | 12.4 | 26.6 | 69 | 0 | 529 | 378 | 15.6 | 8 |
| now | 15,400 | 23.7 | 76.8 | 469 | 48 | 278 | 213 | 13.9 | 3 |
| PostgreSQL | **5,400** | 3.3 | 14.7 | 52 | | 602 | | | |

The closed loops of 2 s that warmed the nodes did 12,014, 15,412 and 11,717 on 0.4.0, at 413, 301 and 381 µs. Now they did 14,294, 14,641 and 14,715, at 278, 258 and 266.

## Every target

The main figure and the client's are from above. The others ran once for each build, in turn, on ten cores of a machine whose load was 50 to 80. They are closed loops of 5 to 45 s, and not held rates.

| | target | 0.4.0 | now | result | floor | designs tried |
|---|---|---|---|---|---|---|
| `crawl` within 50 ms | 2 times, 175 µs | 9,000, 452 µs | 14,000, 295 µs | Missed: 1.56 | About 100 µs | [A flat path](flat-path.md), [fewer steps](fewer-steps.md), [bars](cadence.md), [spare cores](spare-cores.md) |
| Direct | 2 times | 8,905, 471 µs | 7,472, 416 µs | Missed: 0.84, and 1.13 by CPU | Over 100 µs | The same, and answers in one frame |
| `begin()` | 2 times | Not run | 8,631, 346 µs | Missed: 1.3 to 1.8 [earlier](#short-runs-on-fe0181d9) | About 100 µs | [A coordinator](flat-path.md) |
| Beyond memory | 2 times | 6,231, 828 µs | 7,046, 611 µs | Missed: 1.13, and 1.36 by CPU. The longest commit rose from 221 ms to 1,081, untraced. | About 230 µs | [Our own lookups](own-lookups.md), [level 0](rows-again.md) |
| Three processes on 12 cores | 2 times | | | Not run on this code | | [Loops](loops.md) |
| A lone commit, p50 | 2 ms | 4.26 ms | 3.66 ms | Missed. A calmer run's mean was 2.2. No core spins. | 0.35 ms for the disk | [One sync, and polling](lone-commit.md), which met it for 1.8 cores |
| `hot` | 1.5 times | 6,587 | 8,807 | Missed: 1.34 | Two replications a round | [Both followers at once, and an earlier answer](fewer-steps.md) |
| The client's CPU | 0.6 times | 321 µs | 219 µs | Missed: 0.68, at unequal rates | Not known. The kernel takes a third. | [A flat engine](flat-engine.md) |
| Bytes written | 10 KB | 14.5 | 14.1 | Missed | 7.8 KB while values are written twice | [LZ4 on the log](rows-again.md#what-lost) |
| `import` | 4 times | 36.2 s | 13.8 s | Missed: 2.6 | Five of the six cores were busy | [Pages](import.md) |
| With `--part` | Scales | | 14.8 s with two | Not shown, since one fills these servers | | |
| `scan`; `export` | 2 times | 10.4; 7.7 s | 7.3; 5.5 s | Missed: 1.4. The servers used twice the CPU, perhaps on the import's compactions. | Not known | [Reading ahead](scan-ahead.md) |
| `index` | 1.5 times | 1,981 | 2,235 | Missed: 1.13 | That of its 69 prewrites | [Gathered folds](rows-again.md#observers) |

`queue` with 200 workers made 791 claims of ten items a second, alone and with 18 server cores, against an aim of 10,000 items. With six cores it made 773, so cores are not its limit.

The script for those, but for [the run beyond memory](own-lookups.sh):

```python
"""m.py OLD NEW STEP [old|new]. The keys are those of import.sh."""
import contextlib, glob, json, os, re, shutil, subprocess as sp, sys, time
from concurrent.futures import ThreadPoolExecutor

ROOT, get = dict(old=sys.argv[1], new=sys.argv[2]), os.environ.get
TMP, LOAD, PAGES, LONGEST = get('DIR', '/tmp/rates'), get('LOAD', '18-31'), int(get('PAGES', 200000)), int(get('LONGEST', 180))
JVM = '-XX:+UseZGC -Xms8g -Xmx8g -XX:+AlwaysPreTouch -XX:ActiveProcessorCount=6'
CRAWL = f'crawl --pages {PAGES} --clients {get("CLIENTS", 2000)}'
os.makedirs(TMP, exist_ok=True)

def times(warm, seconds): return f'--warm-up {min(warm, LONGEST)} --seconds {min(seconds, LONGEST)}'
def cpu(pids): return sum(int(t) for p in pids for t in open(f'/proc/{p}/stat').read().split()[13:15]) * 1e4
def written(pids): return sum(int(re.search(r'\nwrite_bytes: (\d+)', open(f'/proc/{p}/io').read())[1]) for p in pids)
def stolen(): return sum(int(line.split()[8]) for line in open('/proc/stat').readlines()[1:7]) / 100
def say(*words):
    line = re.sub(r' a second| ms|; [\d,]+ retries, at most \d+| of server CPU each|\w+, seed \d+: |,', '', ' '.join(map(str, words)))
    sys.stdout.write(re.sub(r'\s+', ' ', line)[:500] + '\n'); sys.stdout.flush()
def start(on, command, out=sp.PIPE, **env):
    return sp.Popen(['taskset', '-c', on, *command.split()], env=os.environ | env, stdout=out, stderr=sp.STDOUT, text=True)

class Cluster:
    def __init__(self, build, cores='0-5', load=LOAD):
        self.build, self.load, self.program, self.dir = build, load, ROOT[build] + '/bin/lhstore', f'{TMP}/{build}'
        port = 21100 + 100 * (build == 'new')
        self.env = dict(LHSTORE_CLUSTER=f'127.0.0.1:{port}')
        start(cores, f'{self.program} cluster up --dir {self.dir} --port {port} --nodes 3 --memory 4GiB').communicate()
        self.pids = [open(f).read().strip() for f in glob.glob(self.dir + '/*/pid')]
    def __enter__(self): return self
    def __exit__(self, *_):
        sp.run(['kill', '-9', *self.pids]); time.sleep(1); shutil.rmtree(self.dir)
    def bench(self, name, options):
        run = start(self.load, f'{self.program} bench {options} --server-pids {",".join(self.pids)}', LHSTORE_JAVA_OPTS=JVM, **self.env)
        lines, seconds, more = [], [], ''
        for line in run.stdout:
            lines.append(line)
            if m := re.match(r' *\d+ s +(\d+).*p99 +([\d.]+)', line.replace(',', '')):
                with contextlib.suppress(OSError): seconds.append((int(m[1]), float(m[2]), cpu([run.pid]), written(self.pids), stolen()))
        if seconds:
            n, (_, _, client, disk, lost) = max(1, sum(s[0] for s in seconds[1:])), (b - a for a, b in zip(seconds[0], seconds[-1]))
            more = f'client {client / n:.0f} KB {disk / n / 1000:.1f} stolen {lost:.0f}'
        if len(seconds) > 60:
            more += f' over {sum(s[1] > 50 for s in seconds)} worst ' + ' '.join(f'{max(s[1] for s in seconds[i:i + 10]):.0f}' for i in range(0, len(seconds), 10))
        say(self.build, name, 'exit', run.wait(), *lines[-2:], more)
        return ''.join(lines[-2:])
    def timed(self, *commands):
        before, began, lost = cpu(self.pids), time.time(), stolen()
        codes = [run.wait() for run in [start(self.load, f'{self.program} {c}', sp.DEVNULL, **self.env) for c in commands]]
        say(self.build, commands[0], 'exit', codes, f'{time.time() - began:.1f} s; servers {(cpu(self.pids) - before) / 1e6:.0f} s stolen {stolen() - lost:.0f}')

def hold(build, rate=None):
    file = f'{TMP}/{build}.json'
    held, missed = json.load(open(file)) if os.path.exists(file) else (0, 0)
    rate = int(rate or round((held + missed) / 2 if held and missed else held * 1.2 or missed * 0.8 or dict(old=10000, new=14000)[build], -2))
    with Cluster(build) as cluster:
        cluster.bench('warming', f'{CRAWL} --concurrency 384 {times(13, 2)}')
        report = cluster.bench(rate, f'{CRAWL} --rate {rate} {times(25, 180)}')
    p99 = re.search(r'p99 ([\d.]+)', report)
    json.dump((rate, missed) if p99 and float(p99[1]) <= 50 else (held, rate), open(file, 'w'))
def postgres():
    text = start(f'0-5,{LOAD}', f'{ROOT["new"]}/bin/compare --rounds 1 --port 21400 --dir {TMP} --out {TMP}/out --server-cores 0-5 --systems pgbouncer '
                 f'{CRAWL.removeprefix("crawl")} --rate 5400 {times(4, 180)}', COMPARE_JAVA_OPTS=JVM).communicate()[0]
    say('postgres', *(re.findall(r'.* a second; p50.*|.*wrong.*', text)[-4:] or [text[-400:]]))
def closed(build, cores='0-5', load=LOAD):
    with Cluster(build, cores, load) as cluster:
        for name, warm, option in ('begin', 20, '--begin'), ('direct', 13, '--coordinated false'):
            cluster.bench(name, f'{CRAWL} --concurrency 384 {times(warm, 12)} {option}')
        cluster.bench('lone', f'crawl --pages {PAGES} --clients 1 --concurrency 1 {times(8, 5)}')
    with Cluster(build, cores, load) as cluster:
        cluster.bench('hot', f'hot --pages {PAGES // 4} --concurrency 128 {times(15, 10)}')
def closed_together():
    with ThreadPoolExecutor() as pool: list(pool.map(closed, ROOT, ['0-5', '6-11'], ['12-21', '22-31']))
def queue(cores='0-17'):
    with Cluster('new', cores) as cluster: cluster.bench('queue', f'queue --clients 200 --concurrency 200 {times(20, 20)}')
def index(build):
    with Cluster(build) as cluster: cluster.bench('index', f'index --concurrency 128 {times(25, 25)}')
def bulk(build):
    with Cluster(build) as cluster:
        for command in f'import {TMP}/keys.jsonl', 'scan', 'export -': cluster.timed(command)
def parts(build):
    with Cluster(build) as cluster: cluster.timed(*(f'import {TMP}/keys.jsonl --part {i}/2' for i in (1, 2)))

globals()[sys.argv[3]](*sys.argv[4:])
```

## Earlier, side by side

All that follows is from before [the tail's cause](spare-cores.md) was found.

The main figure had come only from trials of 5 s and from closed loops. The aim was twice 0.4.0's rate (b658f7cd) in an open loop of three minutes, at 175 µs.
**It is missed: 9,600 a second against 9,000, at 336 µs.** The limits lie between 9,600 and 11,000, and between 9,000 and 9,700. At about the same rate, the servers use 22% less CPU, and the client the same.

## Method

On one virtual machine of 32 EPYC cores, the two builds and PostgreSQL 18 ran at once, each on six cores that rotated between rounds. They shared one disk, and their generators shared 14 cores.
So each met the others' syncs and compactions. The aim had asked for turns, and for each rate three times; with 36 minutes of machine time, each rate ran once.
Each build used its own generator, and 0.4.0's was given `--begin` by d4caa7d8. The client's CPU and the bytes written are from `/proc`. No finished audit found a wrong answer. The imports were not read back.

## Open loops of 180 s, on 06a1bf85

A rate rose by 15% after a pass and fell by 25% after a miss, and then took the middle. The cores waited 27, 59 and 9 s for the host's in the three rounds.

| | round | offered | committed | p50 | p99 | longest, ms | seconds over 50 ms | server µs | client µs | KB written |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 1 | **9,000** | 8,994 | 17.8 | 46.3 | 182 | 20 | 452 | 343 | 14.6 |
| | 2 | 10,400 | 9,827 | 2,490 | 7,504 | 33,161 | 160 | 560 | 504 | 13.9 |
| | 3 | 9,700 | 9,708 | 18.6 | 54.5 | 203 | 25 | 430 | 320 | 14.5 |
| now | 1 | 11,000 | 11,002 | 23.6 | 60.7 | 245 | 50 | 308 | 279 | 13.9 |
| | 2 | 8,200 | 8,198 | 20.6 | 38.9 | 104 | 7 | 378 | 334 | 14.3 |
| | 3 | **9,600** | 9,605 | 22.3 | 46.1 | 211 | 21 | 336 | 319 | 14.0 |
| PostgreSQL | 1 | 3,500 | 3,506 | 4.3 | 11.4 | 124 | | 778 | | |
| | 2 | 4,000 | 4,004 | 5.2 | 26.8 | 136 | | 750 | | |
| | 3 | **4,600** | 4,596 | 5.0 | 14.0 | 71 | | 698 | | |

- At 10,400, 0.4.0 dropped 123,618 arrivals, and 10,675 transactions failed. In no other run did any.
- **The tail limits the new code, while its cores are half idle:** 3.4 of six were busy at 11,000. Its p50 is 4 ms above 0.4.0's, probably from the [waits that save CPU](fewer-steps.md). Shorter waits were not tried here.
- At 11,000, the worst second's p99 in each 10 s was 110, 163, 53, 177, 140, 65, 116, 98, 69, 71, 107, 137, 70, 33, 34, 37, 44 and 30. At 9,600 the last 50 s were calm too.
  PostgreSQL began earlier and ended earlier, so **sharing the disk may have cost both builds much.** We did not record when it ended. A run alone is the next thing to do.
- PostgreSQL never missed, so its limit is not known. Its closed loops of 2 s did 5,269, 5,119 and 5,563.
- The closed loops of 2 s that warmed the nodes did 11,941, 11,008 and 12,673 on 0.4.0, at 384, 388 and 365 µs. Now they did 14,437, 13,145 and 14,866, at 246, 317 and 270.

## Short runs, on fe0181d9

Each cell gives three rounds. In those in brackets, the cores waited 800 to 1,070 s for the host's in 150 s, against 1 to 25 s in the others. A dash is a step that our time limit cut off.
`hot` is from before 52dc01ee, which sends a hot row's entries to every follower at once.

| | 0.4.0 | now | PostgreSQL |
|---|---|---|---|
| Search, in trials of 8 s (PostgreSQL: 6): a second | 9,168; 12,294; (1,067) | 11,735; 13,454; (1,904) | 1,276; 4,594; (1,439) |
| Its server µs | 427; 345; (2,044) | 293; 257; (1,309) | |
| Closed loop, 384 at once: a second | 9,709; (4,726); (5,724) | 10,026; (8,437); (7,371) | |
| p99, ms | 110; (158); (106) | 85; (86); (105) | |
| Server µs | 366; (581); (560) | 318; (432); (452) | |
| Client µs | 227; (390); (365) | 213; (233); (242) | |
| With `begin()`: a second | 10,413; (3,859); (5,198) | 13,740; (7,069); (9,243) | |
| p99, ms | 85; (163); (128) | 41; (110); (70) | |
| Server µs | 444; (747); (673) | 253; (412); (374) | |
| Client µs | 374; (630); (551) | 197; (304); (253) | |
| Direct: a second | 10,887; -; (5,707) | 11,734; -; - | |
| p99, ms | 72; -; (115) | 50; -; - | |
| Server µs | 469; -; (631) | 360; -; - | |
| Client µs | 357; -; (512) | 253; -; - | |
| `hot`: a second | 7,295; (2,411); (1,599) | 9,538; (1,226); - | |
| p99, ms | 108; (352); (639) | 80; (754); - | |
| Server µs | 460; (969); (1,070) | 386; (1,281); - | |
| `import`, s | 38.0; -; (53.8) | 9.8; (15.7); - | |
| Its server CPU, s | 116; -; (150) | 49; (71); - | |

In the first round's searches each system had one trial with a p99 near or over 1 s, perhaps from one stall of the disk. `hot` and `import` ran one build after the other, beside the closed loops.

## One commit at a time

Each ran for 3 s after a search or a held rate, with no other load. The time limit cut off the other runs.

| | 0.4.0 | now | PostgreSQL, with no PgBouncer |
|---|---|---|---|
| p50, ms | 3.42; 3.22; (5.28); 3.09; 2.94; 3.17 | 2.00; 1.80; 1.93; 1.62 | 1.11 |
| p99, ms | 11.2; 8.8; (13.9); 9.4; 9.9; 8.4 | 7.2; 6.7; 7.7; 7.1 | 1.5 |
| Server µs | 4,404; 3,303; (5,658); 4,157; 3,589; 3,567 | 8,094; 8,028; 7,019; 5,659 | 1,003 |

So the new servers used 3.0 to 3.9 cores meanwhile, and 0.4.0's 1.0 to 1.2. That includes what the load left to clean up, and was not traced.

## Mistakes

The limits on a round's time had no slack, which cost the last steps of most rounds. And trials of 8 s found rates 22 and 40% above the one that the new code held for three minutes.

## The script

The keys are those of [import.sh](import.sh). Rounds count from 0.

```python
"""m.py OLD NEW ROUND STEP [OLD_RATE NEW_RATE POSTGRES_RATE]. A step is search, closed or hold."""
import contextlib, glob, os, re, shutil, subprocess as sp, sys, time
from concurrent.futures import ThreadPoolExecutor

ROOT = dict(old=sys.argv[1], new=sys.argv[2])
ROUND, STEP, RATES = int(sys.argv[3]), sys.argv[4], sys.argv[5:]
LANES, LOAD, PAGES, CLIENTS, MEMORY, HEAP, LONGEST = ['0-5', '6-11', '12-17'], '18-31', 200000, 2000, '4GiB', '8g', 180
TMP = '/tmp/rates'
JVM = f'-XX:+UseZGC -Xms{HEAP} -Xmx{HEAP} -XX:+AlwaysPreTouch -XX:ActiveProcessorCount=6'
CRAWL = f'crawl --pages {PAGES} --clients {CLIENTS}'

def times(warm, seconds): return f'--warm-up {min(warm, LONGEST)} --seconds {min(seconds, LONGEST)}'
def cores(lane): return LANES[(lane + ROUND) % 3]
def cpu(pids): return sum(int(t) for p in pids for t in open(f'/proc/{p}/stat').read().split()[13:15]) * 1e4
def written(pids): return sum(int(re.search(r'\nwrite_bytes: (\d+)', open(f'/proc/{p}/io').read())[1]) for p in pids)
def say(*words):
    line = re.sub(r' a second|, p99.9 [\d.]+| ms|; [\d,]+ retries, at most \d+| of server CPU each|\w+, seed \d+: |,', '', ' '.join(map(str, words)))
    sys.stdout.write(re.sub(r'\s+', ' ', line)[:420] + '\n'); sys.stdout.flush()
def start(on, command, **env):
    return sp.Popen(['taskset', '-c', on, *command.split()], env=os.environ | env, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
def trials(text): return ' '.join(f'{r}@{p}' for r, p in re.findall(r': ([\d,]+) a second; p50 \S+ p99 (\d+)', text))

class Cluster:
    def __init__(self, build, lane):
        self.build, self.program, self.dir, port = build, ROOT[build] + '/bin/lhstore', f'{TMP}/c{lane}', 27500 + 100 * lane
        self.env = dict(LHSTORE_CLUSTER=f'127.0.0.1:{port}')
        start(cores(lane), f'{self.program} cluster up --dir {self.dir} --port {port} --nodes 3 --memory {MEMORY}').communicate()
        self.pids = [open(f).read().strip() for f in glob.glob(self.dir + '/*/pid')]
    def close(self):
        sp.run(['kill', '-9', *self.pids]); time.sleep(1); shutil.rmtree(self.dir)
    def bench(self, name, options):
        run = start(LOAD, f'{self.program} bench {options} --server-pids {",".join(self.pids)}', LHSTORE_JAVA_OPTS=JVM, **self.env)
        lines, seconds = [], []
        for line in run.stdout:
            lines.append(line)
            if m := re.match(r' *\d+ s +(\d+).*p99 +([\d.]+)', line.replace(',', '')):
                with contextlib.suppress(OSError): seconds.append((int(m[1]), float(m[2]), cpu([run.pid]), written(self.pids)))
        more = trials(''.join(lines[:-2]))
        if seconds:
            n = max(1, sum(s[0] for s in seconds[1:]))
            more = f'client {(seconds[-1][2] - seconds[0][2]) / n:.0f} KB {(seconds[-1][3] - seconds[0][3]) / n / 1000:.1f}'
        if STEP == 'hold':
            more += f' over {sum(s[1] > 50 for s in seconds)} worst ' + ' '.join(f'{max(s[1] for s in seconds[i:i + 10]):.0f}' for i in range(0, len(seconds), 10))
        say(self.build, name, 'exit', run.wait(), *lines[-2:], more)
    def load_keys(self):
        before, began = cpu(self.pids), time.time()
        run = start(LOAD, f'{self.program} import {TMP}/keys.jsonl', **self.env); run.communicate()
        say(self.build, 'import exit', run.returncode, f'{time.time() - began:.1f} s; servers {(cpu(self.pids) - before) / 1e6:.0f} s')

def postgres(name, options):
    run = start(f'{cores(2)},{LOAD}', f'{ROOT["new"]}/bin/compare --rounds 1 --seed {ROUND} --port 27800 --dir {TMP} --out {TMP}/out '
                f'--server-cores {cores(2)} {options}', COMPARE_JAVA_OPTS=JVM)
    text = run.communicate()[0]
    say('postgres', name, 'exit', run.returncode, *(re.findall(r'.* a second; p50.*', text)[-2:] or [text[-300:]]), trials(text))
BOUNCER = f'--systems pgbouncer --pages {PAGES} --clients {CLIENTS}'

def search(build, lane):
    cluster = Cluster(build, lane)
    cluster.bench('search', f'{CRAWL} {times(20, 8)}')
    return cluster
def closed(build, lane):
    with contextlib.closing(Cluster(build, lane)) as cluster:
        for name, warm, option in ('closed', 20, ''), ('begin', 11, '--begin'), ('direct', 13, '--coordinated false'):
            cluster.bench(name, f'{CRAWL} --concurrency 384 {times(warm, 10)} {option}')
def hot_and_import():
    for build in ['old', 'new'][::-1 if ROUND % 2 else 1]:
        with contextlib.closing(Cluster(build, 2)) as cluster:
            cluster.bench('hot', f'hot --pages {PAGES // 4} --concurrency 128 {times(15, 8)}')
            cluster.load_keys()
def hold(build, lane):
    cluster = Cluster(build, lane)
    cluster.bench('warming', f'{CRAWL} --concurrency 384 {times(18, 2)}')
    cluster.bench(RATES[lane], f'{CRAWL} --rate {RATES[lane]} {times(25, 180)}')
    return cluster

with ThreadPoolExecutor() as pool:
    jobs = [pool.submit(globals()[STEP], build, lane) for lane, build in enumerate(ROOT)]
    if STEP == 'search': postgres('search', f'{BOUNCER} {times(5, 6)}')
    if STEP == 'closed': hot_and_import()
    if STEP == 'hold': postgres(RATES[2], f'{BOUNCER} --rate {RATES[2]} {times(4, 180)}')
    clusters = [job.result() for job in jobs]
if STEP != 'closed':
    for cluster in clusters[::-1 if ROUND % 2 else 1]:
        cluster.bench('lone', f'crawl --pages {PAGES} --clients 1 --concurrency 1 {times(4, 3)}')
        cluster.close()
    postgres('lone', f'--systems postgres --pages {PAGES // 20} --concurrency 1 {times(1, 3)}')
```
