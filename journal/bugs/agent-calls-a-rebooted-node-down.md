# Through a link agent, a healthy node seems down

**Group.** Two cases were taken for one.

**Found by** seeds that were biased towards link agents and lost majorities: four in about 1,100. It was in no release.

**How it showed.** `recover` listed a healthy node among its suspects, and then refused its own list, because that node answered. `status` would have called it down.

**Cause.** The node's machine had lost power a minute earlier, which resets no connection. An idle worker kept the agent's connection to it alive. The command's first request
met the reset, and for an inspection a broken connection is the answer. A command of its own would have made a new connection.

**Fix.** A route that breaks before it has carried any answer says nothing about the node, so the worker asks directly.

**Test.** `MeetingFaultsTest.anAgentsConnectionFromBeforeARebootMakesNoNodeSeemDown`.
