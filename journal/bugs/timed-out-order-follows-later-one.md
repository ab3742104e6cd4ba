# An order that timed out took effect after a later one about another thing

**Group.** Late, repeated or concurrent work.

## Found by

A model, in a review.

## How it showed

A shorter retention time timed out. The operator saw the old one still in force and went on, and then the order arrived.

## Cause

Receipts order only the orders about one thing, and a stamp was good for ever.

## Fix

The confirmed table comes with a reading of its leader's monotonic clock. The sender adds the time that it will still wait, and the leader takes the order only before then, and only in that tenure. A sender that still waits stamps it again. This goes by the rates of two clocks, while the order about one thing still goes by none.

To put an order back after any other lost: a distant client would starve beside a stream of orders.

## Test

`OrderFaultsTest.anOrderThatTimedOutDoesNotFollowALaterOneAboutAnotherThing`, which was marked as failing, and `anOrderThatTimedOutIsNotTakenByTheNextLeader`.

## Cost

Two new fields, `Response.moment` and `Stamp.until`. An order that meets a new leader takes two more round trips. Not measured.
