package io.lhstore.bench.workload;

import io.lhstore.client.Key;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** One crawl transaction: what it reads, the checks on that, and what it writes. Every store runs the same one. */
public final class Visit {
    final long pageId;
    final long hostId;
    final long scoreId;
    final boolean writesPolicy;
    private final boolean pageExists;
    private final Key page;
    private final Key policy;
    private final Key score;
    private final Map<Key, byte[]> drafts = new LinkedHashMap<>();
    private final byte[] pageDraft;
    private final Checks checks;

    // What the latest attempt read.
    long pageVersion;
    long policyVersion;
    long scoreValue;
    private int retries;
    private boolean attempted;

    Visit(
            Dataset data,
            long pageId,
            long hostId,
            long scoreId,
            boolean writesPolicy,
            SplittableRandom random,
            Checks checks) {
        this.pageId = pageId;
        this.hostId = hostId;
        this.scoreId = scoreId;
        this.writesPolicy = writesPolicy;
        this.checks = checks;
        pageExists = pageId < data.pages();
        page = data.page(pageId);
        policy = data.policy(hostId);
        score = data.score(scoreId);
        pageDraft = data.freshPage(page, random);
        drafts.put(page, pageDraft);
        for (Key link : data.linksFrom(pageId)) {
            drafts.put(link, data.freshLink(link, random));
        }
        if (writesPolicy) {
            drafts.put(policy, Values.fresh(policy, Dataset.SMALL_BYTES, random));
        }
    }

    /** The page, its host's policy and the score, in that order. */
    public List<Key> reads() {
        return List.of(page, policy, score);
    }

    /** The new values without their versions: the page, its links, and rarely the policy, in that order. */
    public Map<Key, byte[]> drafts() {
        return drafts;
    }

    /** Starts an attempt: checks what it read, and returns what it has to write. */
    public Map<Key, byte[]> attempt(Map<Key, byte[]> read) {
        if (attempted) {
            retried();
        }
        observe(read);
        Map<Key, byte[]> writes = HashMap.newHashMap(drafts.size() + 1);
        drafts.forEach((key, draft) ->
                writes.put(key, Values.withVersion(draft, 1 + (key.equals(policy) ? policyVersion : pageVersion))));
        writes.put(score, Values.number(scoreValue + 1));
        return writes;
    }

    /** Checks what an attempt read, for a store that works out the writes itself. */
    public void observe(Map<Key, byte[]> read) {
        byte[] pageValue = read.get(page);
        byte[] policyValue = read.get(policy);
        checks.expect(
                Values.intact(page, pageValue) || (pageValue == null && !pageExists),
                () -> page + " is missing or damaged");
        checks.expect(Values.intact(policy, policyValue), () -> policy + " is missing or damaged");
        if (attempted) {
            expectNoTrace(read);
        }
        attempted = true;
        pageVersion = Values.version(pageValue);
        policyVersion = Values.version(policyValue);
        scoreValue = Values.version(read.get(score));
    }

    /** Counts a rerun, for a store that does not use {@link #attempt}. */
    public void retried() {
        retries++;
    }

    int retries() {
        return retries;
    }

    /** Checks that the latest attempt, which is said not to have committed, left nothing. */
    void expectNoTrace(Map<Key, byte[]> read) {
        byte[] found = read.get(page);
        checks.expect(
                found == null
                        || !attempted
                        || Values.version(found) != pageVersion + 1
                        || Values.fingerprint(found) != Values.fingerprint(pageDraft),
                () -> page + " shows a write that was reported as not committed");
    }
}
