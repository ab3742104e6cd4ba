# A lease that still held was called lost

**Group.** A stale or partial view was trusted.

**Found by** a model tester, on a real node with no fault.

**How it showed.** A transaction read a key, the only worker extended its claim, and `finish` threw `LeaseLostException`.

**Cause.** `extend` moves the item to a new column in a transaction of its own. `finish` looked for that column in its older snapshot.

**Fix,** in both languages. If the snapshot lacks the claim and a new one has it, `finish` and `putBack` go on. The commit then conflicts, as any write does with a newer one, and `transact` runs again.
No such transaction can commit under snapshot isolation, unless leases were kept apart from their items, which would change stored queues.

A function that itself extends its first claim, as the tester's does, is told in its second run that this claim has ended. That is true, and the manual asks for functions without other effects.

**Tests.** `OrderedRecipesTest.aClaimThatIsNewerThanItsTransactionIsAConflictAndNotLost` and its Python twin failed without the fix.

**Cost.** Two more reads before a lease is called lost.
