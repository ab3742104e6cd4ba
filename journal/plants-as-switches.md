# Planted bugs that survive a rewrite

## The problem

All 369 planted bugs were patches, and `bin/lint` fails when one stops applying. A review counted 112 on the commit path, which is to be [rewritten](new-leader.md). Each would have had to be made again from its diff, just when it is needed most.

## The decision

On that path a plant is a *switch*: `Plants.isOn("name")` at the rule that it breaks, and `simulator/plants/name.switch` with its sentence and its test. Whoever moves the rule sees the switch, and `bin/lint` fails if the two sets of names differ.

The product's `isOn` is `return false`. `bin/plants` compiles another class of that name, which reads a variable, and puts it first on the class path. That class is in no module.

| option | why not, by reasoning |
|---|---|
| A system property or a setting | A released node could be started with it. |
| An enum of all plants | Every client's jar would carry the list, and every new plant would edit one file. |
| A constant that `javac` folds away | Each use needs two terms, and `bin/plants` a second build of all modules. Both of the JVM's compilers fold a method that returns a constant. |
| Rewriting bytecode, as mutation testers do | It names methods, which a rewrite renames. And few of these bugs are one flipped comparison. |
| Switches for all plants | They clutter the code. Patches are fine where it is at rest. |

## What was converted

The review named no files, so we took those that a request passes from the client's engine to the log's files. The link agent's `link-stale-timestamp` stays a patch, since it needs 15 lines and a field.

A few patches deleted code or changed a field's first value, and their switches break the same rule in another way. All 111, and the six that came with them, were caught afterwards.
Three plants later got past the tests that they named, probably because [kept outcomes](long-outcomes.md) or a leftover marker gave the right answer in another way. They now have stricter ones. `leader-counts-unsynced` falls only to a seed.

A switch also needs no compiler, and can't stop compiling unnoticed, as [a patch once did](cheap-plants.md).
