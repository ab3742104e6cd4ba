# A limited client's slow read came back empty

**Group.** A rule missed a path or another feature.

Unreleased. Answers that take long name who was in the way, so `AnswerGuard` began to clean them. It empties every field of bytes that it does not list, and no answer with a `value` had been cleaned before.
So a get that had waited 100 ms gave a certificate with limited rights an empty value. The history checker showed it in 26 of 132 random runs with such a certificate.

The guard now lists the value, which is only what the request was allowed to ask for. `RightsTest.aSlowReadKeepsItsValue` checks it.

The guard now also leaves the rest of a slow answer alone, and `aSlowAnswerIsOtherwiseShownAsAQuickOneIs` tries that with every field.

**A search for others of its kind** by a model tester found none. With the threshold set to 0, so that every answer was slow, 120 seeds with limited certificates passed, and so did the tests of limited clients, the link agent and the gateway's rights. Java clients of this version and of 0.6.0 read the right values with a limited certificate on real processes: directly, coordinated, and through an agent. Nodes of 0.6.0 were not part of it.
