# The workers' side of a direct commit

## The problem

On separate machines a read spent 11 of its 12 ms outside the node, where a bare program's whole read took 4.2. It passes the caller's thread, the client's network thread and up to two of the agent's, each way.
In a profile of thin workers, about 60% of the client's CPU and 70% of the agent's was the kernel: system calls, and above all waking threads.

## What was built

- **A worker is woken once for each round.** It names the requests whose answers it needs together, and the agent keeps those until the last has come (`AnswerSets`). A refusal, any other answer, or 20 ms ends the wait.
- **The agent has one thread until that is busy.** It had one for each 64 connections, so before 600 nodes most frames changed threads.
- The agent takes no rests between turns, and plain trunks are written to without Netty's queue.
