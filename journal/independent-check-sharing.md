# The independent check of sharing, live changes and copies

A model that wrote none of this code read it, and then used it by the manual on real nodes of 512 MiB. All but the runs on small disks and of copies had TLS.
The machine was overloaded about threefold, so little was timed.

## Found

| what | now |
|---|---|
| [A limited client changed any row through a combiner](bugs/combiner-adds-beyond-rights.md) | Fixed |
| [Copies triple p99 on small or busy nodes](bugs/new-node-triples-p99.md) | A known issue. A patch showed no clear gain. |
| [A limited `verify` reported damage](bugs/limited-verify-finds-problems.md) | Fixed |
| [`onSlow` lost a second behind a lock](bugs/slow-first-read-is-no-step.md) | Fixed |
| After `locks --abort`, the owner was told that its locks had expired | The message gives both causes |
| Eight links in the archive's manual led out of it | `bin/release` rewrites them too. It was not run. |
| By reading: a standby or a restored cluster gets no revocations | In the manual |
| A mere reader can't open an `Index` that no writer has opened | In the manual |
| By reading: a hot key's reads that a relay shares count for no name in `top --clients` | A known issue |
| A warning about a hidden row is cut to "row (hidden)" | Left |
| `status --check` warns of a stalled lock, and still exits 0 | Left |

## What held

| tried | with |
|---|---|
| A limited certificate in Java, direct and coordinated | `DueQueue`, `Index`, serializable reruns over rows that it only reads, one forbidden key among 3,000 |
| In Python | Ranges, parts, serializable transactions, triggers, a worker beside others' notifications, others' failures in `status()`, `DueQueue`, `Counter` |
| In commands | `import`, `export`, `backup`, `observers`, `locks`, `top --clients` |
| A stalled holder with a hidden primary, and HTML, a quote and a backslash in its name | Timeouts of a get, a put and a scan named it. `status`, `locks`, `/health` and `/metrics` showed no hidden row. `locks --abort` worked just after a node that led one of its locks was killed. |
| `configure` beside a dead node | Five replicas on four nodes were refused, and four were reached. Back to three under `bank`, with no wrong answer. |
| `configure` while `recover` ran, after three nodes of five were lost | Settings and revocations survived, and reached a new node. `verify` found nothing. |
| Five replicas on disks too small for them | Growth stopped with 200 MiB free, and writes went on. Going back to three returned the room. |
| A node that needed snapshots of its buckets, with 511 MiB free | `kept/` took 104 MiB, and was empty again 20 s later |
| A bundle, moved by `tar` | All three caches were used, with no JDK in the environment. After `cp -r` they are silently unused, since the jars' times change. |
| An upgrade from 0.4.0 to that bundle | `configure --replicas` and `revoke` were refused until the last node, and worked then |
| Twelve earlier reproductions of double faults and of conditions in the field | All passed. That of the hot row needs six cores, and was not run. |

Not tried: the console in a browser, limited clients through a link beyond their own test, batch work's effect on p99, and a parity's repair on a full disk.
