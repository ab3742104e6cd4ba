# Security: details

Passages that [the manual's page](../../docs/security.md) leaves out or says more briefly, as of `30fd3a53`.

A node without TLS lets anybody who can reach it do anything, so it listens only on loopback. On any other address it
exits with code 2 unless it has `--tls`, or `--insecure` for a network that you trust. The console and the metrics are on
the node's one port, under the same rule.

Many machines give their own name a loopback address in `/etc/hosts`. With such a name in `--listen`, a node with TLS listens on all
addresses, and one without stays on loopback. To choose one address, give it to `--listen`, and the name to `--advertise`.

## Set up TLS

| folder | give it to | its holder may |
|---|---|---|
| `node` | every node | do anything, and listen |
| `admin` | operators | do what a client may, and `init`, `node drain`, `node undrain`, `node remove`, `node trust`, `recover`, `restore`, `standby`, `configure`, `revoke`, `maintenance`, [sweeps](../../docs/sweeps.md), holds, backups to a URL, and defining or dropping observers and feeds |
| `client-NAME` | one team or program | [reach only its rows](../../docs/security.md#limit-a-client-to-its-rows) |

Each but the first has `ca.crt`, `tls.crt` and `tls.key`, in PEM, readable by their owner only. Keys are ECDSA P-256,
and connections use TLS 1.3 with AES-128-GCM.

Both ends of every connection present a certificate from the cluster's authority. A node refuses a connection with no
certificate, another cluster's or an expired one. It answers a client's admin request with `FORBIDDEN`, and closes a
connection that sends replication messages without the node certificate. A connection ends when its certificate does.
A node takes up to 20,000 clients, and [limits](wire-format.md#limits-on-connections) the time and memory that each can use.

Nodes and the Java client do not check host names: the authority signs for one cluster only, and only its node
certificate can be used by a server. So a new machine needs no new certificate. `--hosts` matters only to browsers, `curl`
and Prometheus.

## Limit a client to its rows

`--write` includes reading. A certificate has up to 32 prefixes of 128 bytes. `''` stands for all rows, and with none it reaches no row, which suits Prometheus.
Its name goes before the one that a program chooses. Anything else gets `RefusedException`, `RefusedError` or exit code 2, and a transaction with one such write changes nothing.
Nodes before 0.5.0 refuse these certificates.

| for | it needs |
|---|---|
| A scan, `export` or `changes` | A row prefix that it may read. No scan silently leaves rows out. |
| `outcome` | To write the transaction's primary. Nodes settle the locks that it meets, whatever their primaries. |
| A combiner | To write the keys that it adds to, and `combiner:NAME:`. Those rows name every adder's keys, so give each team its own. |
| A `DueQueue` or an `Index` | To write `NAME#`. To read it is enough for an index that a writer has opened before. |

`top`, `locks`, `status`, `/health` and errors leave other rows out, or show them as `(hidden)`.

## Cost

TLS adds about a tenth to the servers' CPU on `crawl`: 864 against 783 µs a commit, and 981 against 879 in a second run.
Each run had two clusters of three 512 MiB nodes side by side on one overloaded 32-core AMD EPYC VM, one of them from
`cluster up --tls`, under `bench crawl --pages 100000 --rate 3000`. The JIT compiler's time is left out. Batches are small
at that rate, so both figures are far above a busy cluster's.

## Renew a certificate

Nothing needs a restart, and old and new certificates work together. Nodes and clients read their folder for each new connection. Nodes and Java stores keep the earlier files while the new ones
are incomplete or for another role. A node takes keys as PKCS#8 or in OpenSSL's own forms, and the Java client as PKCS#8.

| metric | the Unix time at which |
|---|---|
| `lhstore_certificate_expiry_seconds` | this node's certificate ends |
| `lhstore_caller_certificate_expiry_seconds` | the first certificate ends, of those that have had a connection to it in the last hour |

`status` and `/health` warn of either 30 days ahead. After a renewal, the second stays until the old connections close.

## If a key leaks

Nodes end that certificate's connections, those through link agents too, and refuse it for good. A node that is cut off does so once it is back. If the folder is gone, name the copy of a named
certificate in `authority`. To take rights away, issue a new certificate and revoke the old one. `lhstore configure` lists the revoked ones, of which there can be 256.
A standby or a restored cluster has its own list, so revoke there too if it has the same authority.

## What is not covered

- Every client sees the nodes, counts, the names of clients, observers, feeds and holds, and hashes of rows, which give a short name away.
