# Rights to rows

## The problem

One client certificate read and deleted every team's keys, and a leaked one could be ended only by a new authority on every machine.

## Options

Only those in bold were built. The others lost on paper.

| question | option | verdict |
|---|---|---|
| Where rights are written | An extension of the certificate | A node of 0.4.0 would pass over it and give full rights, unless it is critical. An agent would need a second way to pass it on. |
| | The table, by name | They could change without a new certificate, but every delta of the table would carry them. |
| | **The subject** | 0.4.0 knows three subjects and refuses all others. Agents pass subjects on already. |
| Who checks | The bucket's leader | Every forward and coordinated step would carry the prefixes, and a leader of 0.4.0 would ignore them. |
| | **The node that the client is connected to** | One place, `Holder`, for both directions and for agents. It works in the middle of an upgrade. |
| A scan of everything | Leave the other rows out | `export` and `backup` would succeed with a part of the store. |
| | **Refuse it** | |
| Answers | Clear the fields that name rows | The next new field would leak. |
| | **Clear all bytes that are not listed** | By reflection, and only for the kinds of answer that can name others' rows. A test fills every field with a secret. |
| An observer's work | Drop others' items from the answer | Each would wait for its ticket to expire, so a team could stall another's observer. |
| | **The dispatcher passes over them** | At most 1,024 a look. Each team has its own crew, or some nodes would be asked only by workers that can't do their work. |
| The console | A filtered copy for each certificate | It asks the cluster with the node's certificate. |
| | **Only for those who read all rows** | |
| Revoking | A list in each node's folder | 600 files to change. |
| | **Serial numbers in the table** | At most 256, since each delta has them. A certificate can't revoke itself, and the nodes' can't be revoked. |

## What a check of each key missed

All were found by reading.

- **A page's `resume` is the next key, wanted or not.** It becomes the first key from there on that the client could be shown. The next position would lose a row whose hash collides. The hash stays visible, since it routes the request.
- **A stand-in primary was in nobody's rows,** and whoever may write it decides its transaction. Its column is now a hash of the client's name. If the node had added that, a handle would name the wrong key for everybody else.
- **[A start is no identity](bugs/borrowed-start.md).**
- **A turn keeps writers away,** and serializable readers take turns. A mere reader is told that it has one.
- **A forbidden coordinated commit would have ended as unknown,** since the client then asks its primary, which is forbidden too.

A lock whose primary is hidden needed nothing: nodes ask about it, not clients.

Three operations were added while this was built. Each was closed until it got a rule. But a new field of an old one, a serializable commit's reads, went unchecked for a few commits. `RightsTest` lists such fields.

## Measured

The checks of one frame with a get and a prewrite, and of its answer, in a loop on a busy machine, four runs each in turns. The first row is the old check for admin requests and two tests for null. We did not time a whole cluster.

| certificate | CPU, ns | bytes allocated |
|---|--:|--:|
| `client` | 54 to 83 | 90 to 112 |
| limited, two prefixes | 355 to 693 | 624 to 628 |

Five real nodes of 0.4.0 with TLS hung up on a limited certificate. With two of them upgraded it reached its rows and no others. A revocation outlasted a restart of all, and reached a node that joined later.

## Not done

- The simulator has no certificates, so no seed runs a limited client.
- A client can still hold others up on purpose: by a read far in the future, by renewing another's start, or by guessing an observer's tickets.
