package io.lhstore.core.admission;

import io.lhstore.core.runtime.PeerContext;
import io.lhstore.core.settings.Counter;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;

/**
 * Gets the permits of thin clients, which know no node but their coordinator. Like other clients, it asks the busiest node
 * that a transaction needs. Permits are advice: if that node fails, the transaction goes on.
 */
public final class ThinPermits {
    /** A node's word counts for this long. */
    private static final int MEMORY_MILLIS = 2000;

    private static final int MOST_WRITTEN_ROWS = 16;

    /** What a peer's last frame said. */
    private record Word(long rationed, int pressure, long until) {}

    /** The answer is due by then. */
    private record Question(int node, long until, IntConsumer granted) {}

    private final PeerContext context;
    private final Shares shares;
    private final Map<Integer, Word> words = new LinkedHashMap<>();
    private final Map<Long, Question> questions = new LinkedHashMap<>();

    /** Far from the ids of forwards and pings. */
    private long lastId = Long.MIN_VALUE / 2;

    ThinPermits(PeerContext context, Shares shares) {
        this.context = context;
        this.shares = shares;
    }

    void heard(Frame frame) {
        if (frame.getRationed() != 0) {
            words.put(
                    frame.getFrom(), new Word(frame.getRationed(), frame.getPressure(), context.now() + MEMORY_MILLIS));
        } else if (!words.isEmpty()) {
            words.remove(frame.getFrom());
        }
        for (int i = 0; !questions.isEmpty() && i < frame.getResponsesCount(); i++) {
            answered(frame.getResponses(i));
        }
    }

    /** Of the storage nodes that this one hears from, and itself, how many there are for each that rations this mark. */
    double nodesPerRation(long mark) {
        int nodes = 1;
        int rationing = 1;
        for (Member member : context.layout.members()) {
            int node = member.getId();
            if (node != context.self()
                    && member.getRole() == Member.Role.ANY
                    && context.now() - context.peers.heardAt(node) < MEMORY_MILLIS
                    && isInService(node)) {
                Word word = words.get(node);
                nodes++;
                rationing += word != null && (word.rationed & mark) != 0 ? 1 : 0;
            }
        }
        return (double) nodes / rationing;
    }

    /** Whether a node that this read needs rations its client. */
    public boolean mustAsk(Request read) {
        return busiest(read) != 0;
    }

    /** Asks for one permit. {@code granted} hears once whether it has come, which it has not if the patience ends first. */
    public void ask(Request read, int patienceMillis, IntConsumer granted) {
        int node = busiest(read);
        int waitedMillis = read.getCoordinate().getWaitedMillis();
        if (node == context.self()) {
            shares.ask(read, 1, waitedMillis, patienceMillis, granted);
        } else if (!shares.reserveWish(read)) {
            granted.accept(1);
        } else {
            long until = context.now() + patienceMillis + MEMORY_MILLIS / 4 + context.pace.linkAllowance(node);
            questions.put(++lastId, new Question(node, until, count -> {
                shares.releaseWish(read);
                granted.accept(count);
            }));
            Request.Builder question = Request.newBuilder().setId(lastId).setClient(read.getClient());
            question.getAskPermitsBuilder()
                    .setCount(1)
                    .setWaitedMillis(waitedMillis)
                    .setPatienceMillis(Math.max(1, patienceMillis));
            context.outbox.send(node, question.build());
        }
    }

    /** The node to ask, or 0. A follower counts too, since the writes will need it. */
    private int busiest(Request read) {
        int busiest = shares.rations(read.getClient()) ? context.self() : 0;
        if (words.isEmpty() || Plants.isOn("thin-clients-skip-the-line")) {
            return busiest;
        }
        int most = busiest == 0 ? -1 : shares.pressure();
        long mark = ClientTag.markOf(read.getClient());
        for (long row : rowsOf(read.getCoordinate().getRead())) {
            for (int node : context.layout.replicas(context.layout.owner(row))) {
                Word word = words.get(node);
                if (word != null && (word.rationed & mark) != 0 && word.pressure > most && isInService(node)) {
                    busiest = node;
                    most = word.pressure;
                }
            }
        }
        return busiest;
    }

    /** As hashes. */
    private static long[] rowsOf(Coordinate.Read read) {
        return LongStream.concat(
                        read.getKeysList().stream().mapToLong(key -> Keys.hash(Coordinator.keyOf(key))),
                        read.getWrittenRowsList().stream()
                                .limit(MOST_WRITTEN_ROWS)
                                .mapToLong(row -> Keys.hashOfRow(row.toByteArray())))
                .toArray();
    }

    private boolean isInService(int node) {
        Member member = context.layout.member(node);
        return member != null
                && member.getState() != Member.State.DOWN
                && member.getImpairment() == Impairment.UNIMPAIRED
                && !context.peers.isSuspect(node, context.now());
    }

    private void answered(Response response) {
        Question question = questions.remove(response.getId());
        if (question != null) {
            context.counters.add(Counter.PERMITS, response.getPermits());
            question.granted.accept(response.getCode() == Response.Code.OK ? response.getPermits() : 1);
        }
    }

    void tick() {
        words.values().removeIf(word -> word.until <= context.now());
        List<Question> lost = new ArrayList<>(0);
        questions
                .values()
                .removeIf(question ->
                        (question.until <= context.now() || !isInService(question.node)) && lost.add(question));
        for (Question question : lost) {
            words.remove(question.node);
            question.granted.accept(1);
        }
    }
}
