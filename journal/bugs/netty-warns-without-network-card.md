# Commands warn on a machine with no network card

**Group.** A library or the system did something unexpected.

**Found by** a model, while it ran the tests in a network namespace.

**How it showed.** With only loopback, every command that connected printed a warning of Netty's about a hardware address, so an error was no longer
one line.

**Cause.** Netty looks for a MAC address to name its channels.

**Fix.** The program gives it a fixed one.

**Test.** Every test of an error's text in `cli` fails without the fix when it runs with only loopback, and passes with it.

**Cost.** None.
