# The link agent never counted its memory

**Group.** Memory or size had no bound.

**Seen** on rereading the agent, before any release. `queued_bytes` was always 0.

**Cause.** Neither of its kinds of trunk reported its backlog to the switchboard, so the bound for workers that don't read never acted.

**Fix.** Both do. `SwitchboardTest` has workers and nodes that stop reading.
