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
