# `pending()` repeated keys of a wide row

**Group.** Late, repeated or concurrent work.

## Found by

A model, by reading.

## How it showed

A row with 1,500 pending columns was listed with 1,548, while a worker was taking them.

## Cause

Every page of a row had all of that row's notifications that were in memory. One that an earlier page had found on the shelf came again once it was back in memory, and the client compares only neighbouring pages.

## Fix

A notification in memory belongs only to the page that would have its rows.

## Test

`ShelfFaultsTest.aWideRowIsListedOnceWhileItsNotificationsComeBackFromTheShelf` failed so without the fix.

## Cost

A page builds one more key for each notification in memory. Not measured.
