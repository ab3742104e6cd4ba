package io.lhstore.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.client.engine.calls.KnownCluster;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.client.engine.calls.Transport;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Table;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * An engine, with the test in the part of three nodes that hold one bucket, led by node 1, and the oracle, led by node
 * 2. Nodes answer pings, table fetches and requests for room by themselves unless they are paused.
 */
public final class Script implements Transport {
    public record Sent(int node, Request request) {
        /** Such as "1 prewrite a". */
        @Override
        public String toString() {
            String operation = switch (request.getOperationCase()) {
                case COMMIT -> request.getCommit().getSecondary() ? "secondary" : "commit";
                case TURN -> request.getTurn().getRelease() ? "release" : "turn";
                case TIMESTAMPS -> "timestamps " + request.getTimestamps().getCount();
                default -> request.getOperationCase().name().toLowerCase(Locale.ROOT);
            };
            return node + " " + operation
                    + (request.getKey().isEmpty()
                            ? ""
                            : " " + new String(Key.decode(request.getKey()).row(), StandardCharsets.UTF_8));
        }
    }

    public final KnownCluster known = new KnownCluster(List.of("2"));
    public final Engine engine;
    public final Set<Integer> paused = new HashSet<>();
    final List<String> closed = new ArrayList<>();
    final List<String> passedOver = new ArrayList<>();
    final List<Sent> sentAside = new ArrayList<>();
    /** Where each request for the table went. */
    public final List<Integer> askedForTable = new ArrayList<>();

    public Table table = firstTable();
    int buckets = 1;
    public long cluster = 7;

    long now;
    /** Whom the bucket's leader rations. */
    public long rationed;
    /** What has still to reach the bucket's leader. */
    long backlogBytes;

    private final List<Sent> arriving = new ArrayList<>();
    private final List<Sent> unread = new ArrayList<>();
    private long timestamp = 100;

    public Script() {
        this(Options.DEFAULT);
    }

    public Script(Options options) {
        engine = new Engine(known, options, 1, this);
        var unused = engine.timestamp();
        issueTimestamps();
    }

    public static ByteString key(String row) {
        return Key.of(row).encoded();
    }

    public static Writes writes(String... rows) {
        Writes writes = new Writes();
        for (String row : rows) {
            writes.put(key(row), ByteString.copyFromUtf8(row));
        }
        return writes;
    }

    public static Throwable failureOf(CompletableFuture<?> future) {
        assertThat(future).isCompletedExceptionally();
        return future.handle((value, failure) -> Engine.cause(failure)).join();
    }

    @Override
    public void send(String address, Frame frame) {
        frame.getRequestsList().forEach(request -> arriving.add(new Sent(Integer.parseInt(address), request)));
    }

    @Override
    public void sendAside(String address, Frame frame) {
        frame.getRequestsList().forEach(request -> sentAside.add(new Sent(Integer.parseInt(address), request)));
        send(address, frame);
    }

    @Override
    public long backlogBytes(String address) {
        return address.equals("1") ? backlogBytes : 0;
    }

    @Override
    public void passOver(String address) {
        passedOver.add(address);
    }

    @Override
    public void close(String address) {
        closed.add(address);
    }

    private void settle() {
        engine.flush();
        while (!arriving.isEmpty()) {
            Sent sent = arriving.remove(0);
            boolean ping = sent.request.getOperationCase() == Request.OperationCase.OPERATION_NOT_SET;
            if (sent.request.hasFetchTable()) {
                askedForTable.add(sent.node);
            }
            if (!ping && !sent.request.hasFetchTable() && !sent.request.hasAskRoom()) {
                unread.add(sent);
            } else if (!paused.contains(sent.node)) {
                answer(sent, Response.newBuilder().setTable(table));
                engine.flush();
            }
        }
    }

    private static Table firstTable() {
        Table.Builder table = Table.newBuilder().setVersion(1).setBuckets(1);
        for (int id = 1; id <= 3; id++) {
            table.addMembers(Member.newBuilder().setId(id).setAddress(String.valueOf(id)));
        }
        return table.addPlacements(Placement.newBuilder().setGroup(0).addAllReplicas(List.of(1, 2, 3)))
                .addPlacements(Placement.newBuilder().setGroup(Groups.ORACLE).addAllReplicas(List.of(2, 3, 1)))
                .build();
    }

    public void pass(long millis) {
        settle();
        for (long end = now + millis; now < end; settle()) {
            engine.tick(++now);
        }
    }

    /** All that was sent since the last look. */
    public List<Sent> sent() {
        settle();
        List<Sent> sent = List.copyOf(unread);
        unread.clear();
        return sent;
    }

    /** Exactly these were sent since the last look, in any order. They are returned in the order given. */
    public List<Sent> expect(String... lines) {
        List<Sent> sent = new ArrayList<>(sent());
        assertThat(sent).map(Sent::toString).containsExactlyInAnyOrder(lines);
        sent.sort(Comparator.comparingInt(one -> List.of(lines).indexOf(one.toString())));
        return sent;
    }

    public Sent expectOne(String line) {
        return expect(line).get(0);
    }

    public void answer(Sent sent, Response.Code code) {
        answer(sent, Response.newBuilder().setCode(code));
    }

    public void answer(Sent sent, Response.Builder response) {
        engine.receive(
                String.valueOf(sent.node),
                Frame.newBuilder()
                        .setCluster(cluster)
                        .setFrom(sent.node)
                        .setSupportedLevel(FeatureLevel.SUPPORTED)
                        .setBuckets(buckets)
                        .setTableVersion(table.getVersion())
                        .setRationed(sent.node == 1 ? rationed : 0)
                        .addResponses(response.setId(sent.request.getId()))
                        .build());
    }

    /** Expects exactly these, and answers OK to each. */
    public void accept(String... lines) {
        expect(lines).forEach(sent -> answer(sent, Response.Code.OK));
    }

    /** Expects exactly these prewrites, and gives the commit timestamp that is asked for beside them. */
    public List<Sent> expectPrewrites(String... lines) {
        List<String> all = new ArrayList<>(List.of(lines));
        all.add("2 timestamps 1");
        List<Sent> sent = expect(all.toArray(String[]::new));
        issue(sent.get(lines.length));
        return sent.subList(0, lines.length);
    }

    /** Grants the lock on a key that nobody has read. */
    public void grant(Sent prewrite) {
        answer(prewrite, Response.newBuilder().setTimestamp(1));
    }

    public long lastTimestamp() {
        return timestamp - 1;
    }

    /** Expects a request for one timestamp, and returns the one that it gave. */
    public long issueTimestamps() {
        return issue(expectOne("2 timestamps 1"));
    }

    long issue(Sent sent) {
        long first = timestamp;
        timestamp += sent.request.getTimestamps().getCount();
        answer(sent, Response.newBuilder().setTimestamp(first));
        return first;
    }
}
