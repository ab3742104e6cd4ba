# A backup that is called whole is whole

**Problem.** Format 2 compared files with `SHA256SUMS` and nothing else. Fault scripts showed four wrong answers: two backups to
one place both ended well; a file that was emptied before `--resume`, or swapped for an older backup's, passed `--check`; a backup
with gaps "is whole"; and `--resume` on a finished place copied nothing and ended well. A sum that is taken from the file itself,
as `--resume` did, vouches for whatever is there.

## Claiming the place

| option | why or why not |
|---|---|
| List, then write the plan | The old way. Both see an empty place. |
| A lock in the cluster | Two clusters can share a place. |
| `O_EXCL` on the plan | Portable, but a crash leaves half a file that nobody may replace. |
| A hard link, and `If-None-Match: *` (chosen) | Exclusive and whole in one step. A file system without links gets a move that looks first. |

Some S3 servers ignore the condition. So each file's name has its backup's id, and a backup that sees another's file once it has
written its own fails. Of two that write and then look, at least one sees the other.

Claiming only the plan is not enough. Two `--resume` commands share a plan but write different files, and one's manifest beside
the other's sums is a damaged backup after two good exits. The manifest is therefore claimed too, and lists every file, so that
the loser can write the same `SHA256SUMS`.

## What a file says

A label comes first, so that a foreign file is refused before any key is loaded. The count comes last, with a CRC-32C. The count
alone would let `--resume` adopt a file with a flipped bit, whose SHA-256 died with the director. The reader buffers ahead and
can't stop a checksum at a given byte; but the CRC of any bytes followed by their own CRC is a constant, so it sums the whole file.

A check now parses every file, where it only hashed. That also catches the emptied and the swapped file in format 2, whose
manifest has the total and whose names have the timestamp and the range.

An incremental backup can add `parent` to the manifest and a field for deleted keys to the files. This reader refuses both, and
so can never take one for a full backup.

During an upgrade a new director writes format 3 with the new nodes alone, and names the others. Refusing backups until the
upgrade ends would have been less code, at the time when one is most wanted.

## Waiting

| trouble | before | now |
|---|---|---|
| S3 stops reading a piece | Hung for good: a socket write has no timeout | The SDK's timeout for an attempt, on Apache's client, whose abort closes the socket |
| `SlowDown` | A few attempts, and a retry budget that all calls share | Back-off until the call's own deadline |
| A body breaks off | The part began again | A ranged read goes on; the SDK retries only up to the headers |
| One node's key is wrong | Any node's refusal ended the job | That node sits out and is named. So does a director. |
| No quorum | Three rounds of the nodes' fixed 30 s | Two nodes try a part, for half of `--timeout` each |
| SIGTERM | A shutdown hook deleted the file that the node was still writing | Only `export` has the hook; a backup sweeps up when it ends |

One try with the whole timeout would be simpler, but then one node's bad link ends a backup of hours. The price of patience is
that a mistyped endpoint takes the whole deadline to fail, since it looks like a server that is restarting.

Keys are renewed through a credentials file that the SDK reloads. Its profile provider is not used, since a profile can make it
run a program or ask a metadata address.

Uploads carry `Content-MD5` and not a newer checksum: Object Lock accepts either, and only MD5 is known to every server. Its cost
in CPU was not measured. Pieces are 1/1500 of what has been sent, between 8 MiB and 1 GiB, so only a huge file pays in memory.

A shared folder is recognised by set-group-id and the group's right to write. Copying the parent's mode would have made a backup
under `/tmp` or an ordinary `/backups` readable by everybody.
