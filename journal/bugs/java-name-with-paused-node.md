# A paused node behind a host name stopped new stores

**Group.** No way round a silent node or a cut link.

## Found by

A model tester, on 0.3.0.

## How it showed

With one name for three nodes and the first of them paused, every new store and every command timed out.

## Cause

A name's next address was tried only when a connection closed. A paused node's kernel accepts connections and keeps them.

## Fix

A store closes a connection that has been silent for about 2 s, if its name has other addresses. The wait doubles until one answers. Connections that close together move the name on by one address, where several stores could have taken it full circle.

## Test

`LinksTest.aSilentAddressOfANameIsPassedOverEverLessOften`. Without the fix, no address was passed over. The lookup itself was checked only by the script that showed the bug.

## Cost

The first call takes about 2.5 s longer for a paused address.
