# Rates held for three minutes, beside 0.4.0 and PostgreSQL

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
