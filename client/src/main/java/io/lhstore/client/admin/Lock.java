package io.lhstore.client.admin;

import io.lhstore.client.Key;

/** A key that the transaction which began at {@code start} has locked, as the bucket's leader {@code node} sees it. */
public record Lock(Key key, Key primary, long start, long ageMillis, int bucket, int node) {}
