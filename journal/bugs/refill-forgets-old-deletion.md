# A refill brought back the keys of a deletion that the cluster had forgotten

**Group.** A record was missing or forgotten.

**Found by** a tester, which is a model, on real processes. It was a known limit.

**How it showed.** After 1,100 later deletions, a refill exited with 0 and brought back 483 of 1,000 deleted keys.

**Cause.** The cluster remembers 1,024 ended jobs, and took those for all.

**Fix.** A refill is refused unless they reach back to its backup. It is also refused if a deletion was stopped since, and the backup has a key that it may have taken and no other sweep takes. `--allow-deleted-keys` goes on, and still leaves out all that is known.

**Test.** `KeysInDoubtTest`.

**Cost.** The repetitions after a recovery are jobs too, so they shorten that memory. After a stopped deletion, one node reads the lost ranges' files once more.

**Option that lost.** To remember all deletions would let the control group's state and every node's table grow without bound.
