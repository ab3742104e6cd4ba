# A limited client's slow read came back empty

Unreleased. Answers that take long name who was in the way, so `AnswerGuard` began to clean them. It empties every field of bytes that it does not list, and no answer with a `value` had been cleaned before.
So a get that had waited 100 ms gave a certificate with limited rights an empty value. The history checker showed it in 26 of 132 random runs with such a certificate.

The guard now lists the value, which is only what the request was allowed to ask for. `RightsTest.aSlowReadKeepsItsValue` checks it.

The guard now also leaves the rest of a slow answer alone, and `aSlowAnswerIsOtherwiseShownAsAQuickOneIs` tries that with every field.
