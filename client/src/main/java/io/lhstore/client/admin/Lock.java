package io.lhstore.client.admin;

import io.lhstore.client.Key;

/**
 * A key that the transaction which began at {@code start} has locked, as the bucket's leader {@code node} sees it.
 *
 * @param owner its client's name, or empty if that is unknown
 * @param host its client's machine and process, or empty
 */
public record Lock(Key key, Key primary, long start, long ageMillis, int bucket, int node, String owner, String host) {}
