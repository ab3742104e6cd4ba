package io.lhstore.client.engine.reads;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Positions;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.BucketWalk;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanPart;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Shares out the positions of an ordered scan among the nodes, so that each is answered for exactly once. */
public final class ScanParts {
    /** Sends a scan at the snapshot to the leader of a key. It fails unless the answer is OK. */
    public interface Sender {
        CompletableFuture<Response> send(ByteString key, Request.Scan.Builder scan);
    }

    private ScanParts() {}

    /** One part for each node that the table names as a leader. A stale or empty table only costs another round. */
    static List<ScanPart> byLeader(Layout table, Range wanted, ByteString from) {
        Map<Integer, List<Range>> led = new TreeMap<>();
        for (BucketWalk walk = new BucketWalk(List.of(wanted)); !walk.isDone(); ) {
            led.computeIfAbsent(walk.leader(table), node -> new ArrayList<>())
                    .add(table.version() == 0 ? walk.take(Range.ALL) : walk.take(table));
        }
        return led.values().stream()
                .map(ranges -> ScanPart.newBuilder()
                        .addAllRanges(Positions.encode(Positions.merged(ranges)))
                        .setFrom(from)
                        .build())
                .toList();
    }

    static CompletableFuture<Response> askInOrder(Sender sender, Request.Scan scan, ScanPart part) {
        Request.Scan.Builder asked = scan.toBuilder();
        asked.getOrderedBuilder().addAllRanges(part.getRangesList()).setFrom(part.getFrom());
        // Any of its positions would do. This way a client that knows no table does not always turn to one node.
        List<Range> ranges = Positions.decode(part.getRangesList());
        long chosen = Keys.hashOfRow(scan.getFilter().toByteArray());
        return sender.send(
                Keys.startOf(
                        ranges.get(0).contains(chosen) ? chosen : ranges.get(0).first()),
                asked);
    }

    /** What the answer has not covered. This is the proof that no position is left out, or taken twice. */
    static List<ScanPart> others(ScanPart asked, Response answer) {
        List<ScanPart> others = answer.getCoverage().getOthersList();
        List<Range> pieces = Positions.decode(answer.getCoverage().getRangesList());
        boolean covers = !pieces.isEmpty();
        others.forEach(other -> pieces.addAll(Positions.decode(other.getRangesList())));
        if (!covers || !Positions.tile(pieces, Positions.decode(asked.getRangesList()))) {
            throw new RefusedException("a node's answer to an ordered scan does not fit the question");
        }
        return others.stream()
                .map(other -> asked.toBuilder()
                        .clearRanges()
                        .addAllRanges(other.getRangesList())
                        .build())
                .toList();
    }

    /** It fails as soon as one does. */
    static CompletableFuture<Void> all(List<? extends CompletableFuture<?>> steps) {
        CompletableFuture<Void> all = CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
        for (CompletableFuture<?> step : steps) {
            var unused = step.whenComplete((result, failure) -> {
                if (failure != null) {
                    all.completeExceptionally(failure);
                }
            });
        }
        return all;
    }
}
