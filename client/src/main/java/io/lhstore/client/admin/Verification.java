package io.lhstore.client.admin;

import java.util.List;

/** What {@link Admin#verify} compared, and what it found wrong: at most one problem for each bucket. */
public record Verification(int buckets, long keys, List<String> problems) {}
