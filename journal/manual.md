# A manual for a newcomer

**The problem.** By `wc -w`, docs/ had 54,200 words: 32,800 for users, and 21,400 for those who work on lhstore, all in one folder. Each fix had added its corner case to a page,
and many sentences were too terse to follow. Words such as *bench*, *proven* and *fold* were used on pages that did not explain them.

| option | verdict |
|---|---|
| Shorten the sentences, and keep every fact in place | No. The text was too terse already. |
| Move the users' rare cases to the internals | No. Those were too long themselves, and repeated the `.proto` files, class comments and this journal. |
| Delete the rare cases, since the history has them | No. Nobody finds a limit or a method there. |
| Say plainly what a reader needs in order to act, and keep the rest here | Chosen. The users' pages have about 24,000 words, and the internals about 13,000. |

**What stays in the manual:** what to do, what is promised, every limit that a user will meet, and each warning whose neglect loses data. The internals keep the reasons, the rules that a change must respect,
and the byte layouts. The glossary now explains the words that `status` prints, since an operator can't avoid those. Pages and most headings kept their names, because code and the journal link to them.

**Nothing was deleted.** A script compared each old paragraph, list item and table row with the new pages. Unless one new section had all its numbers and code spans and nine tenths of its words, the passage went
to a folder `details/` as it was. That errs towards keeping, so those files also repeat some of the manual. The tutorial, the concepts, the glossary and the modelling guide were only reworded, and have no such file.

**Checks.** A model wrote the pages, and compared their commands, options and defaults with `--help`. `ManualTest` checks the links, `SettingsPageTest` the settings, and `UsageTest` the list of commands.
The tutorial's code blocks were run in order as one script, on other ports, and gave what the page says.

## A newcomer's trial

The tester was a model that had read only the README, the example's README and the users' pages. On ebd8e313 it ran the README's Java program and the whole tutorial, with its backup, restore and indexer.
Then, on three bare `lhstore node` processes with TLS, it replaced a dead node, killed all three, and started only two. Last, it went to a standby and back, with a different authority on each side.
Every step ended as the manual says. All 501 keys outlived the kill, and `changes` on the old source listed exactly the one write that came after the promotion. The systemd steps and S3 were not tried.

| what stopped or misled it | change |
|---|---|
| `node remove`, run right after starting the new node, was refused with "add a node first". | The step says to wait until `status` lists the new node. |
| "After a power loss, just start them" led nowhere if one stays dead. The table spoke of two nodes only, and ended at `node trust`. `status` itself gave the right advice. | A link, and a row that covers several nodes and the replacement. |
| `status` showed "34 under-replicated" of 32 buckets, and a "file" with a "level" and a "split pointer". | The glossary has them. |
| The way back did not say what `SNAPSHOT` is, or what keeping the old disks "apart" means. | It says so. |

It found no bug. One message is clumsy, and was left: an import that reaches no node says "everything before line 1 was imported".

## The details went stale

By 0.7.0, `details/` was a second manual of 34,000 words that nobody kept up. It still had entries going to one follower, two syncs for a batch and two deleted regulators, and the manual linked to it for "the full table".
So it was deleted. A model read it all, and moved about 8,000 words of rules, limits, methods and measurements to the ends of the entries on their subjects, mostly under headings that name 0.5.0.
It left out what the manual has and what it knew to be outdated. It compared some of the moved numbers with the constants in the code, and not all.

The internals were shortened at the same time. The byte layouts of the data folder, the link agent's records and the exact rules of a bench went beside the code that they describe, in its `package-info.java`.
The formats that somebody without the source needs stayed in the manual: thin clients, values, queues, indexes and backup files.

## The rewrite for 0.7.0

**The problem.** The users' pages had grown back to 33,300 words. Many sentences were too compressed to follow, and used words that only this project knew: a *place* was a backup's location, an *order* an admin command,
and a *table* one of three things. What to do about a failure was spread over the operations, monitoring and promises pages.

| option | verdict |
|---|---|
| Rename commands, metrics and `status` to match the plain words | No. Programs and alert rules depend on them. |
| Keep our words, and enlarge the glossary | No. A reader would have to look up several in one sentence. |
| A folder for each part: tutorial, guides, reference | No. Unit files, tests and the journal name the pages. The README's table gives the parts instead. |
| The field's words, with ours only where the product prints them | Chosen. The users' pages have about 27,500 words. |

**Words.** Backup location, restore point, admin command, garbage collection, surviving replica and "detected" replace place, point, order, clean-up, survivor and "caught".
Bucket, hold, sweep, feed, loop, benched, unproven, refill, in doubt and parked stay, because commands or `status` use them. The glossary translates what the product still prints.

**What moved or went.** [The runbook](../docs/runbook.md) is new, and starts from symptoms. The tables behind the sizing rules are in [sizing-runs.md](sizing-runs.md), and older timings in [earlier-figures.md](earlier-figures.md).
The manual no longer repeats the options that `--help` lists, the thresholds in `alerts.yml`, Java's errors on the Python page, or the arguments of [beyond-any-fix.md](beyond-any-fix.md).

**Checks.** A model rewrote the pages. It ran the tutorial's code blocks as one script, and on three bare nodes it followed the runbook for a replaced disk, a power loss from which one node stayed away, and two lost disks.
All ended as the manual says. The other examples were not run again, apart from those that tests run.

## A newcomer's trial of 0.7.0

The tester was a model that had read only the README and the users' pages. On 13988971, in a network namespace, it ran the README's commands and Python program, and the whole tutorial.
From the runbook it caused and ended four troubles: a hot row, two nodes killed together of which one stayed away, one and then two full disks, and nodes that would not start.
On three bare nodes with TLS it ran most of the Java page's examples on Java 17, the Python page's first example, tables, a limited certificate and its revocation, and an incremental backup to a `file:///` URL, which it restored into another cluster. Python's observer and asyncio examples ran there.
It saw no wrong answer. It did not try S3, systemd, `demo`, or replacing a running node's certificate.

| what stopped or misled it | change |
|---|---|
| The TLS example lacked `init`, so its `status` failed. | It has that line, and says that a node runs on each machine. |
| `init` with one address said "3 replicas need as many storage nodes, but there are 1", though three were running. It uses only the nodes that it is given, whereas one address is enough for other commands. | Both pages name three, and [the message says why](bugs/init-counts-only-named-nodes.md). |
| A renewed `node` certificate silently lost its host names, which Prometheus and browsers check. | [It keeps them.](bugs/renewal-drops-hosts.md) |
| `restore --check` of a URL failed without a cluster. | The backup page says so. |
| Python's `observers.define` was refused with the `client` certificate. | A comment in the example. |
| The tables page dropped `pages` before its Java and Python examples used it. | The drop moved to its own section. |
| The first `status` has "file", "split pointer" and "scrub", and a killed node showed as "no answer". | The tutorial links to the glossary, which has that state. |
| `WAITING` in `top --clients` was said to count throttled work, but also counts waits for locks. | Corrected. |

`cluster up` [printed a removed node's address](bugs/cluster-up-names-removed-node.md), and `status --table` [said "1 keys"](bugs/status-says-1-keys.md). Without `--tls`, `status` still [takes 30 s](bugs/missing-tls-is-told-late.md) to say that the nodes use TLS.

**Against the text before the rewrite.** The same model compared the users' pages with ee9e101f, apart from the modelling guide, the performance page and the known issues. No setting or upgrade step was lost.

| | restored |
|---|---|
| Had become stronger | An overloaded cluster keeps *most* of its peak rate. `outcome` lasts 16 minutes only with the default retention time. A node is benched in half a second only if its end can be seen. Expiry is on time only within seconds. An admin command reaches the nodes that keep up with most others. |
| Lost limits | A recovery may list a key whose transaction was rolled back long ago. A clock before the certificates' dates cuts a node off. `node trust --all` vouches for every restarted node that a bucket waits for. |
| Lost promises | A serializable `delete_row` conflicts with a concurrently added column. `LimitError` is a `ValueError`. Rows of one name are in the same part of a scan. A certificate with no prefix reaches no row. A second `init` changes nothing. A recovery's report lists half-done transactions. A key of 0.6.0 is in doubt only if the survivor has nothing of its transaction. |
