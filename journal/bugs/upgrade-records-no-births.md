# After an upgrade, a drop and a redefinition could still be missed

**Group.** A stale or partial view was trusted.

**Found by** a model tester of the fix in [redefinition-hides-drop](redefinition-hides-drop.md), on real processes.

**How it showed.** After a rolling upgrade from 0.3.0, a `drop` that raced a `define` left the old notifications in 24 rounds of 25, until the control group had a new leader.

**Cause.** The leader read the feature level once, when it was elected.

**Fix.** It reads it for each definition.

**Test.** `ObserverCatalogTest`, which fails without the fix.

**Cost.** None.
