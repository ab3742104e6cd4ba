# The steps of a live migration lost writes while workers changed over

**Group.** A report or advice was wrong.

**Found by** a model that read [the manual's steps](../../docs/moving-in.md).

**Cause.** They began with the hold, and then had the workers write to both stores. That takes a while. If a new worker wrote a key, and an old one then wrote it in the old store alone, the import left out the dump's newer value.
After a `deleteRow`, it left out all that old workers had since written in that row.

**Fix.** The hold comes once all workers write to both stores, and they write the old one first. So whatever reached lhstore before the hold is in the dump, or was replaced there by something newer.
A dump has no deletions, so the page also says to delete what lhstore got while some workers had not changed over.

**Test.** None for the order of the steps. `MovingInTest.onlyWhatWasDeletedSinceTheHoldIsLeftOut` checks that what came before the hold keeps no key out.
