# Backup: details

Passages that [the manual's page](../../docs/backup.md) leaves out or says more briefly, as of `30fd3a53`.

```java
store.admin().backups().reporting(System.out::println).save("s3://backups/monday");
```

A backup holds every key at one snapshot, and the [observers](../../docs/observers.md) with their pending notifications. It has no older versions, [expiry rules](../../docs/sweeps.md#expiry) or feeds.
`--at TS` picks an earlier snapshot. [Restore](../../docs/restore.md) brings it back, and [the journal](../earlier-figures.md) has some times. A [continuous backup](../../docs/continuous-backup.md) lets you go back to any minute.

| place | who copies | suits |
|---|---|---|
| `s3://BUCKET/PATH` | every node, its own buckets first | any size |
| `file:///PATH` | the same, in a folder that every node sees at that path | any size |
| a plain folder | the command alone. `--check` then needs no cluster. | up to a few terabytes |

The place must be new or empty. If two backups start on one place, one is refused. So is a name that looks like a mistyped URL, such as `s3:/backups`.
Under TLS a backup needs the admin certificate. One to a plain folder works without it, but no incremental backup can then follow.

Files are not encrypted, and only their owner can read them. If the nodes run as different users, give them one group, and give the shared folder that group and mode 2770.
With the systemd unit, name that folder in `ReadWritePaths=`.

## Incremental backups

```java
store.admin().backups().since("s3://backups/monday").save("s3://backups/tuesday");
```

With `--since`, a backup has only the keys that were written or deleted since that one. The backups form a *chain* of up to 100 links, which starts with a full backup.
You can restore any link, as long as you keep all those before it. Give both places as URLs, or both as plain folders. Links name each other by relative paths, or by URL
across S3 buckets, so you can move a chain as a whole.

**Add the next link within 8 days, and always to the newest one.** Each backup leaves a [hold](../../docs/commands.md#scans-in-parts-and-holds) named `chain-ID`, which the next link takes over.
It makes the nodes remember which keys were deleted, but no old values. Scans have to step over those keys. A listing does so only once on each leader, so rows that are used as queues stay fast.

| to | do |
|---|---|
| start a chain | Take a full backup. A cluster keeps 32 chains open, and one more ends the chain that had the least time left. |
| wait longer for the next link | Give `--chain-for 35d`, or run `hold renew chain-ID --for 35d` later. |
| end a chain, or take a backup that starts none | Give `--chain-for 0`, or run `hold release chain-ID`. Otherwise it ends when its time is up. Its backups still restore. |

You need a full backup if the earlier one is of another cluster, is from before a [recovery](../../docs/recovery.md) or a restore, is partial, has a format before 3, or is in a chain that has ended.
`--since` is refused then, and also with `--skip-unavailable`.

Every command refuses a chain in which a backup is missing, unfinished or replaced. But `--since` reads only the manifests, so use `restore --check` to find damaged files.

## S3

Give these to every node as environment variables, with systemd in `/etc/lhstore/lhstore.env`, which only root should
be able to read. The command needs none of them. A node looks for keys nowhere else, asks no metadata address, and logs no key.

| variable | |
|---|---|
| `AWS_SHARED_CREDENTIALS_FILE`, `AWS_PROFILE` | A file in AWS's format that has the keys instead, under that profile or `default`. Replace the file to renew them; no restart is needed. |
| `AWS_ENDPOINT_URL` | For a server other than Amazon's, such as `https://s3.example.com`. Buckets are then named in the path. |
| `AWS_CA_BUNDLE` | A PEM file of the certificate authorities to trust, in place of Java's own. |
| `HTTPS_PROXY`, `HTTP_PROXY` | The proxy for an endpoint of that scheme, as `http://[USER:PASSWORD@]HOST[:PORT]` or with `https://`. Write a `%` in the password as `%25`. |
| `NO_PROXY` | Hosts to call directly, with their subdomains, separated by commas; or `*`. The three proxy variables may be in lower case, which comes first. |
| `LHSTORE_S3_TIMEOUT` | Seconds for one attempt at a request, which sends up to 8 MiB. The default is 60. |
| `LHSTORE_S3_PATIENCE` | Seconds for a request with all its attempts. Throttling and outages are waited out that long. The default is 300. |

The server must accept `If-None-Match` on uploads. It may ignore it, if its listings show each new file at once. Buckets may have Object Lock. One file, which is one of the cluster's buckets,
can have 2 TiB. Above 12 GiB it is sent in pieces of 1/1500 of its size, which wait in Java's temporary folder.

## When something fails

| if | then |
|---|---|
| The place refuses one node, or its mount hangs for 30 s | The others do its share, and a warning names it. |
| The command dies | The nodes stop within ten seconds. Run it again with `--resume` within 30 minutes. That keeps the snapshot and the finished files, and writes damaged ones again. It refuses a backup that is finished, or was begun before a recovery. |
| You give an interrupted backup up | Release its holds, `backup-ID` and, for an incremental one, `backup-ID-since`. |

With `--skip-unavailable`, the backup exits 0 and is called *partial*. It lists the hash ranges that it left out, and the keys whose locks only such a bucket can decide.
`restore` accepts it only with `--skip-unavailable` too.

The [disk format](../../docs/internals/disk-format.md#backup-files) describes a backup's files.
