package io.lhstore.client.admin;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.admin.survey.Patience;
import io.lhstore.client.admin.survey.Survey;
import io.lhstore.client.driver.Driver;
import io.lhstore.client.process.Threads;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanFilter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Compares every replica with its leader at one snapshot, page by page. The nodes send digests, and only a page whose
 * digests differ is fetched, to name the key. A split or a move under a page can make sound
 * replicas seem to differ, so a difference counts only if it is still there with a fresh table.
 */
final class Verifier {
    private static final int BUCKETS_AT_ONCE = 8;
    private static final int PAGE_KEYS = 4096;
    private static final int LOOKS = 3;

    /** A node that has lost its replica says to try again, like one that is behind. Only a fresh table tells which. */
    private static final int FIRST_PATIENCE_MILLIS = 1000;

    private static final int LOOK_AGAIN_MILLIS = 500;

    private static final class Difference extends Exception {
        private static final long serialVersionUID = 1;

        Difference(String message) {
            super(message);
        }
    }

    private final Cluster cluster;
    private final long timestamp;
    private final LongAdder keys = new LongAdder();
    private final Map<Integer, String> problems = new ConcurrentSkipListMap<>();
    /** Replaced as a whole, never changed. */
    private volatile Survey survey;

    Verifier(Cluster cluster, long timestamp) {
        this.cluster = cluster;
        this.timestamp = timestamp;
        this.survey = cluster.survey(Cluster.BRIEF);
    }

    Verification run() {
        Layout layout = survey.layout();
        List<Placement> buckets = Survey.placements(layout).stream()
                .filter(placement -> Groups.isBucket(placement.getGroup()))
                .toList();
        Queue<Placement> queue = new ConcurrentLinkedQueue<>(buckets);
        Runnable worker = () -> {
            for (Placement bucket = queue.poll(); bucket != null; bucket = queue.poll()) {
                verify(bucket);
            }
        };
        try {
            int atOnce = Math.max(BUCKETS_AT_ONCE, layout.members().size());
            Threads.runAll(Math.min(atOnce, buckets.size()), worker);
        } finally {
            // If only some could be started, they must not go on alone.
            queue.clear();
        }
        return new Verification(buckets.size(), keys.sum(), List.copyOf(problems.values()));
    }

    private void verify(Placement bucket) {
        Range range = Range.of(bucket.getGroup(), bucket.getLevel());
        ByteString from = Keys.startOf(range.first());
        int looks = 0;
        Patience patience = newPatience();
        while (!from.isEmpty() && range.contains(Keys.position(from))) {
            Survey used = survey;
            try {
                from = comparePage(used, range, from, patience.millis());
                looks = 0;
                patience = newPatience();
            } catch (Difference | UnavailableException e) {
                boolean again = e instanceof UnavailableException ? patience.tryAgain() : ++looks < LOOKS;
                if (!again) {
                    problems.put(bucket.getGroup(), Groups.name(bucket.getGroup()) + ": " + e.getMessage());
                    return;
                }
                refresh(used);
            }
        }
    }

    private Patience newPatience() {
        return new Patience(FIRST_PATIENCE_MILLIS, cluster.timeoutMillis(), LOOKS * cluster.timeoutMillis());
    }

    @SuppressWarnings("ReferenceEquality")
    private void refresh(Survey stale) {
        if (survey == stale) {
            Cluster.pause(LOOK_AGAIN_MILLIS);
            survey = cluster.survey(Cluster.BRIEF);
        }
    }

    /** Returns where the next page starts. Pages may end at different keys, so only their common part is compared. */
    private ByteString comparePage(Survey used, Range range, ByteString from, long millis) throws Difference {
        int bucket = used.layout().owner(Keys.hash(from));
        List<Member> members = new ArrayList<>();
        for (int id : used.layout().replicas(bucket)) {
            Member member = used.layout().member(id);
            if (member == null || used.info(id) == null) {
                throw new Difference("not compared, since " + Loops.name(id, used.layout()) + " is down");
            }
            members.add(member);
        }
        Response digested = Driver.join(cluster.ask(null, scan(from, bucket, 0, true), millis));
        boolean same = !digested.getDigest().getMalformed()
                && ask(members, scan(from, bucket, digested.getAppliedIndex(), true), millis).values().stream()
                        .map(Driver::join)
                        .allMatch(page -> page.getDigest().equals(digested.getDigest())
                                && page.getResume().equals(digested.getResume()));
        if (same && digested.hasDigest()) {
            keys.add(digested.getDigest().getKeys());
            return digested.getResume();
        }
        Response leader = Driver.join(cluster.ask(null, scan(from, bucket, 0, false), millis));
        Map<Integer, CompletableFuture<Response>> replicas =
                ask(members, scan(from, bucket, leader.getAppliedIndex(), false), millis);
        ByteString end = leader.getResume();
        for (CompletableFuture<Response> replica : replicas.values()) {
            ByteString resume = Driver.join(replica).getResume();
            end = !resume.isEmpty() && isBefore(resume, end) ? resume : end;
        }
        List<Response.Entry> expected = before(leader, end);
        for (Response.Entry entry : expected) {
            if (!Keys.isValid(entry.getKey()) || !range.contains(Keys.position(entry.getKey()))) {
                throw new Difference("it holds a key that does not hash to it");
            }
        }
        for (Map.Entry<Integer, CompletableFuture<Response>> replica : replicas.entrySet()) {
            compare(
                    expected,
                    before(Driver.join(replica.getValue()), end),
                    Loops.nodeOf(replica.getKey(), used.layout()));
        }
        keys.add(expected.size());
        return end;
    }

    private Map<Integer, CompletableFuture<Response>> ask(List<Member> members, Request scan, long millis) {
        Map<Integer, CompletableFuture<Response>> pages = new LinkedHashMap<>();
        members.forEach(member -> pages.put(member.getId(), cluster.ask(member.getAddress(), scan, millis)));
        return pages;
    }

    private static void compare(List<Response.Entry> leader, List<Response.Entry> replica, int node) throws Difference {
        for (int i = 0; i < Math.max(leader.size(), replica.size()); i++) {
            ByteString ours = i < leader.size() ? leader.get(i).getKey() : ByteString.EMPTY;
            ByteString theirs = i < replica.size() ? replica.get(i).getKey() : ByteString.EMPTY;
            if (ours.isEmpty() || theirs.isEmpty() || !leader.get(i).equals(replica.get(i))) {
                ByteString first = !ours.isEmpty() && isBefore(ours, theirs) ? ours : theirs;
                throw new Difference("node " + node + " differs from the leader at "
                        + (Keys.isValid(first) ? Key.decode(first) : "a malformed key"));
            }
        }
    }

    private static List<Response.Entry> before(Response page, ByteString end) {
        return page.getEntriesList().stream()
                .filter(entry -> isBefore(entry.getKey(), end))
                .toList();
    }

    /** An empty {@code end} is after every key. */
    private static boolean isBefore(ByteString key, ByteString end) {
        return end.isEmpty() || Keys.ORDER.compare(key, end) < 0;
    }

    private Request scan(ByteString from, int bucket, long replicaIndex, boolean digest) {
        return Request.newBuilder()
                .setKey(from)
                .setTimestamp(timestamp)
                .setBucket(bucket)
                .setScan(Request.Scan.newBuilder()
                        .setLimit(PAGE_KEYS)
                        .setReplicaIndex(replicaIndex)
                        .setFilter(ScanFilter.newBuilder().setDigest(digest).setAllTables(true)))
                .build();
    }
}
