# What makes the tail: compactions on busy cores

## The problem

`crawl` [missed its p99 of 50 ms](held-rates.md) while almost half of its six cores were idle. [A probe](#the-probe) set each second's p99 beside the nodes' metrics and their threads' `schedstat`.
These are seconds of one run at 15,000 a second, alone on a machine. Times are in ms.

| second | p99 | RocksDB's threads, cores | drains, cores | all, cores | a loop waited for a core | collecting | longest sync, at most | permits |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Median of each column | 131 | 0 | 0.04 | 4.9 | 125 | 13 | 25 | 0 |
| 6 | 418 | 1.2 | 0.7 | 5.9 | 498 | 17 | 25 | 0 |
| 8 | 717 | 0.5 | 0.07 | 4.9 | 159 | 11 | 25 | 4,069 |
| 25 | 276 | 2.6 | 0.03 | 5.9 | 453 | 23 | 10 | 0 |
| 28 | 227 | 2.7 | 0.04 | 5.9 | 486 | 86 | 25 | 0 |

**The mean hid bursts.** Replicas get the same rows, so all three flush and compact at about the same time, for seconds. Each loop then waits for a core as long as it runs, though those threads are five nice levels lower.
Long collections and permits follow from that.

## What was tried

Three endless shell loops stood in for the compactions, at 10,000 a second. Their class was switched every 3 s in a random order, five times each, and the first second after a switch was left out.
The machine was busy, and its host took a part. These are the median seconds. `Thrift` was off from the third row on.

| the three are | p99, ms | a loop waited for a core, ms a second |
|---|--:|--:|
| Stopped | 32 | 27 |
| At nice 5, as it was | 199 | 242 |
| At nice 5 | 154 | 473 |
| At nice 5, with slices of 30 ms | 178 | 497 |
| At nice 10, with those slices, in the batch class | 138 | 352 |
| At nice 19 | 107 | 394 |
| At nice 5, kept to two of the cores | 48 | 196 |
| **In the idle class** | **39** | **45** |

So it is no matter of weight. Our reading is that Linux looks for an idle core when a thread wakes, and with none it leaves the thread where it or its waker was. Loops and socket threads then queue on three cores,
while each compaction has one to itself. Only a core that runs the idle class counts as idle.

Keeping compactions to a third of the cores would also hold back an import. With the three stopped, bars of 2 ms gave 33 ms, and [holding back 8 KiB](flat-path-held.patch) 31. With one of them running, `Thrift` made no clear difference.

## What was built

`SpareCores` puts RocksDB's threads in the idle class. That was [rejected before](tail.md#priorities), since a busy machine would starve them until writes stall.
So `Starvation` looks at them five times a second. One that wants a core, and has fallen 150 ms behind a quarter of one, brings all back to nice 5, until none has been short for 3 s.
At first a single short look did that. But a drain was then enough, and one node's compaction, back at nice 5, starved the next node's.

- Linux lets a thread leave that class only with a privilege, or with `ulimit -e 20`. The systemd unit sets that. A node tries it on a thread of its own, and without it stays as it was.
- Drains, the cleaner and the compilers stay out. A Java thread that starves would hold the whole JVM at its next safepoint, and so also the thread that could rescue it.
- A starved compaction may hold one of RocksDB's locks for the 0.8 s until it is noticed. That was not seen.
- The simulator has no cores, and runs none of this.

## Its own gain

One build ran at 10,000 a second for 90 s, with and without the privilege, in this order. Other work used the disk and the rest of the machine.

| | p50, ms | p99, ms | seconds over 50 ms | seconds that the host took from the six cores | closed loop just before, a second |
|---|--:|--:|--:|--:|--:|
| With | 21.9 | 48.9 | 15 | 34 | 15,358 |
| Without | 22.5 | 3,719 | 41 | 60 | 15,109 |
| With | 17.4 | 39.7 | 3 | 6 | 14,734 |
| Without | 32.6 | 72.2 | 59 | 4 | 11,143 |

Both pairs flatter it: the second run began with a backlog, and the machine was slower in the fourth. Alone on a machine, the code before had a p99 of 432 ms at 15,000 a second and 165 at 18,000, for 40 s each.
It now has [77 at 15,400 and 1,004 at 16,800](held-rates.md), for 180 s, in which the compactions grow.

Drains and the cleaner still raise the tail. Two loops for each process were not timed: that run, and one at 12,000, passed our time limit.

## The probe

```python
"""tail.py CHECKOUT WARM SECONDS RATES [OPTIONS OF cluster up]: what the nodes did in each slow second of an open loop."""
import collections, glob, os, re, shutil, subprocess as sp, sys, time, urllib.request

PROGRAM, WARM, SECONDS, RATES, UP = sys.argv[1] + '/bin/lhstore', *sys.argv[2:5], ' '.join(sys.argv[5:])
get = os.environ.get
DIR, PORT, SERVERS, LOAD, PAGES, SHOWN = get('DIR', '/tmp/tail'), 21000, get('SERVERS', '0-5'), get('LOAD', '18-31'), get('PAGES', 200000), int(get('SHOWN', 11))
JVM = f'-XX:+UseZGC -Xms8g -Xmx8g -XX:+AlwaysPreTouch -XX:ActiveProcessorCount={get("LOADERS", 6)}'
KINDS = dict(loop='lhstore-loop', sock='lhstore-sock', rocks='rocksdb', drain='rows-', bulk='lhstore-bulk', jit='C2', zgc='Z')

def start(cores, command, **env):
    return sp.Popen(['taskset', '-c', cores, PROGRAM, *command.split()], env=os.environ | env, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
def bench(options):
    return start(LOAD, f'bench crawl --pages {PAGES} --clients 2000 --server-pids {",".join(pids)} {options}', LHSTORE_JAVA_OPTS=JVM, LHSTORE_CLUSTER=f'127.0.0.1:{PORT}')
def threads(pid):
    found = collections.Counter()
    for task in glob.glob(f'/proc/{pid}/task/*'):
        try: name, (ran, waited, _) = open(task + '/comm').read(), map(int, open(task + '/schedstat').read().split())
        except OSError: continue
        for kind in ['all'] + [k for k, prefix in KINDS.items() if name.startswith(prefix)]:
            found[kind] += ran / 1e6; found[kind + ' waited'] += waited / 1e6
    return found
def sample(generator):
    nodes = [threads(pid) for pid in pids]
    for i, node in enumerate(nodes):
        text = urllib.request.urlopen(f'http://127.0.0.1:{PORT + i}/metrics').read().decode()
        for name, value in re.findall(r'^lhstore_(\S+) (\S+)$', text, re.M): node[name] = float(value)
    machine = threads(generator)
    machine['MB'] = sum(int(l.split()[9]) for l in open('/proc/diskstats') if re.search(r' vd. ', l)) / 2000
    machine['steal'] = int(open('/proc/stat').readline().split()[8]) * 10
    return nodes + [machine]
def second(before, after):
    *nodes, machine = [a - b for a, b in zip(after, before)]
    def total(name): return sum(v for n in nodes for k, v in n.items() if k == name or k.startswith(name + '{'))
    def most(name): return max(n[name] for n in nodes)
    def longest(prefix):
        def of(node):
            counts = [(v, -float(re.search('le="(.*?)"', k)[1])) for k, v in node.items() if k.startswith(prefix)]
            return -1000 * max(counts, default=(0, 0))[1]
        return sorted(map(of, nodes))
    turns, syncs = longest('loop_turn_seconds_bucket'), longest('disk_work_seconds_bucket{lane="log"')
    return dict(gc=1000 * most('gc_seconds_total'), turn=turns[2], sync=syncs[2], sync2=syncs[1], write=longest('disk_work_seconds_bucket{lane="write"')[2],
                read=longest('disk_work_seconds_bucket{lane="read"')[2], ckpt=total('checkpoints_total'), MB=machine['MB'], permits=total('permits_total'),
                refused=total('refusals_total'), turns=total('turns_total'), yields=sum(n['compactions_yield'] for n in after), short=max(n['core_pressure_percent'] for n in after),
                cpu=total('all'), loop=most('loop'), late=most('loop waited'), **{k: total(k) for k in ('sock', 'rocks', 'drain', 'bulk', 'jit')},
                gen=machine['all'], zgc=machine['zgc'], genjit=machine['jit'], steal=machine['steal'])

start(SERVERS, f'cluster up --dir {DIR} --port {PORT} --nodes 3 --memory 4GiB {UP}').communicate()
pids = [open(f).read().strip() for f in sorted(glob.glob(DIR + '/*/pid'))]
try:
    bench(f'--concurrency 384 --warm-up {WARM} --seconds 1').communicate()
    for rate in RATES.split(','):
        run, lines, rows, before = bench(f'--rate {rate} --warm-up {WARM} --seconds {SECONDS}'), [], [], None
        sample(run.pid)  # A node's first metrics load many classes.
        for line in run.stdout:
            lines.append(line)
            if m := re.match(r' *(\d+) s .*p99 +([\d.]+)', line.replace(',', '')):
                after = sample(run.pid)
                if before: rows.append(dict(s=int(m[1]), p99=float(m[2])) | second(before, after))
                before = after
        rows.sort(key=lambda row: -row['p99'])
        print(*rows[0])
        for row in sorted(rows[:SHOWN], key=lambda row: row['s']): print(*(f'{v:.0f}' for v in row.values()))
        print('median', *(f'{sorted(row[k] for row in rows)[len(rows) // 2]:.0f}' for k in list(rows[0])[1:]))
        print('mean', *(f'{sum(row[k] for row in rows) / len(rows):.0f}' for k in list(rows[0])[1:]))
        print(rate, UP, 'over', sum(row['p99'] > 50 for row in rows), *lines[-2:], flush=True)
finally:
    sp.run(['kill', '-9', *pids]); time.sleep(1); shutil.rmtree(DIR)
```
