# Two backups can claim one place on a server that ignores `If-None-Match`

**Group.** Late, repeated or concurrent work.

**Found by** a model, reading 0.3.0.

**How it showed.** By reading, and on a mock server. Both must list the empty place before either has written its plan. `manifest.json` and `SHA256SUMS` are claimed in the same way, which is worse:
a director that woke from a pause could replace one of them in a finished backup, which then failed its check. All other files have names of their own.

**Cause.** A conditional upload was the only claim.

**Fix.** An upload may arrive at any later time, so on such a server all uploads to a name must have the same bytes. `Ballots` has the rivals agree on those first, by uploads and listings, as in
Chandra's racing rounds. Nobody waits for another. The last upload keeps its condition, for directors of 0.4.0 and for servers that list late. Every server gets the same steps.

| also weighed | why not |
|---|---|
| Look, and then upload | It passes the old test, and only narrows the race. |
| Claim twice, and refuse a server that lets the second pass | Its users would have no backups at all, and the probe has already written. |
| One marker each, and give up on seeing another | A rival that died would block the name for good, so `--resume` could not finish. |
| Delete the ballots afterwards | It needs a right that nodes don't have, and Object Lock keeps them anyway. |

**Test.** `S3FaultsTest`: the former expected failure, and a claim that is held up before each of its six requests while a rival runs. Without the ballots four of those six fail.
`BallotsTest` runs three rivals in 10,000 orders, with listings that are no snapshots. It fails if one round is enough, or if the round before is not looked at. Release 0.4.0 restored such a backup from SeaweedFS.

**Cost.** 15 more requests and six more small files for each backup. One is a second copy of the manifest.

**Late listings.** On a server that also lists late, each rival saw only itself, and both won. Now a listing counts only if it has the rival's own last ballot, and so all earlier ones.
If it does not, the ballot is uploaded again with the condition. A server that refuses that needs no ballots. On any other the rival waits, and fails with the cause once its patience ends.
`S3FaultsTest.soItIsIfTheServerAlsoListsLate` and `nothingIsClaimedOnAServerThatDoesNeither` failed without this. It costs a prompt server nothing.

**Not covered.** A server that ignores the condition, and lists a later upload before an earlier one. A race through reads of fixed names (a splitter) was weighed for that. A resent upload that arrives late gives it two winners,
and it needs reads that are prompt where listings are not. If neither is, each rival sees just what it would see alone, and nothing helps. A rival that died after its first ballot may still win, and the place then counts as begun by it.
