# A gateway ignored conditions on writes, and took a missing length for an empty value

**Group.** Input was misread or not checked.

**Found by** two model testers, on real processes of 0.7.0.

**How it showed.** A `PUT` with `If-None-Match: *` overwrote a key, one with `Content-Range` replaced the value by the part, and one with a body but no length emptied it. All got 200.

**Cause.** `HttpConnection` read only the headers that it used.

**Fix.** `WriteHeaders` refuses a `PUT`, `POST` or `DELETE` with a header that changes its meaning: the three conditions, ranges, and encodings, whose packed bytes would have been stored as the value. A `PUT` or `POST` needs a length or chunks.

**Test.** `GatewayTest.aWriteWithAHeaderThatChangesItsMeaningIsRefused`.

**Cost.** `curl -X PUT` with no data is refused. It needs `-d ''` for an empty value.
