package io.lhstore.client.engine.observe;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.NotPendingException;
import io.lhstore.client.engine.calls.Call;
import io.lhstore.client.engine.waiting.Timers;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.request.Crews;
import io.lhstore.protocol.wire.Crew;
import io.lhstore.protocol.wire.Enlist;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.TakeWork;
import io.lhstore.protocol.wire.WorkItem;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one worker of an observer supplied. It waits at its share of the nodes, starts a run for each item that they hand
 * out, and tells them which items it still has and which have failed.
 */
public final class Feed {
    private static final int CALL_MILLIS = 3000;
    private static final int RETRY_MILLIS = 200;
    private static final int FAILURE_CHARS = 300;

    private static final long NEVER = Long.MAX_VALUE;

    private record Item(WorkItem work, Source source, long receivedAt) {}

    /** A node, with what it has yet to be told. */
    private static final class Source {
        final String address;
        final Set<Long> holding = new LinkedHashSet<>();
        TakeWork.Builder news = TakeWork.newBuilder();
        int id;
        boolean assigned;
        boolean asking;
        long offerDueAt;
        /** Of the last call that did not wait for work. */
        long roundTripMillis;
        /** The number of the last run that it supplied. */
        long lastRun;
        /** How many runs had started when it was first given an item back, if it has supplied none since. */
        long passedOverAt = NEVER;

        Source(String address) {
            this.address = address;
        }
    }

    private final Engine engine;
    private final String observer;
    private final long worker;
    private final int concurrency;
    private final Function<ByteString, CompletableFuture<?>> run;
    private final Map<String, Source> sources = new LinkedHashMap<>();
    private final Queue<Item> waiting = new ArrayDeque<>();
    private final Timers.Chore upkeep;
    private final Timers.Chore enlistment;
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();

    private Crew crew;
    private int limit;
    private int running;
    private long runs;
    private int calls;
    private boolean stopping;

    /**
     * @param worker a random number
     * @param run starts a run for a notice. Its result must complete on the engine's thread, and never inside this call.
     */
    public Feed(
            Engine engine,
            String observer,
            long worker,
            int concurrency,
            Function<ByteString, CompletableFuture<?>> run) {
        this.engine = engine;
        this.observer = observer;
        this.worker = worker | 1;
        this.concurrency = concurrency;
        this.run = run;
        // Until it knows its place, it takes itself for one of very many.
        crew = Crew.newBuilder().setRank((int) (worker >>> 44)).setSize(1 << 20).build();
        upkeep = engine.timers.chore(Limits.WORK_RENEWAL_MILLIS, this::review);
        enlistment = engine.timers.chore(Limits.ENLIST_MILLIS, this::enlist);
    }

    public void start() {
        enlist();
        review();
        enlistment.wake();
        upkeep.wake();
    }

    /** Completes once the runs in progress have ended, and the nodes have the rest back. */
    public CompletableFuture<Void> stop() {
        stopping = true;
        giveBack(Long.MAX_VALUE);
        for (Source source : sources.values()) {
            source.news.setStop(source.asking);
            tell(source);
        }
        proceed();
        return stopped;
    }

    private boolean isActive() {
        return !stopping && !engine.calls.isClosed();
    }

    private boolean enlist() {
        if (isActive()) {
            Request.Builder request = Request.newBuilder()
                    .setEnlist(Enlist.newBuilder().setObserver(observer).setWorker(worker));
            engine.calls.start(request, engine.timers.now() + Limits.ENLIST_MILLIS, this::enlisted, failure -> {});
        }
        return isActive();
    }

    private void enlisted(Response response) {
        if (response.hasCrew() && !response.getCrew().getPartial()) {
            crew = response.getCrew();
        }
        assign();
        proceed();
    }

    private boolean review() {
        for (Source source : sources.values()) {
            if (source.asking && source.offerDueAt <= engine.timers.now()) {
                forfeitTurn(source);
            }
        }
        // Behind runs that take long, they are better off with another worker.
        giveBack(engine.timers.now() - Limits.WORK_RENEWAL_MILLIS);
        for (Source source : sources.values()) {
            source.news.addAllHolding(source.holding);
            tell(source);
        }
        if (limit == 0) {
            assign();
        }
        proceed();
        return !stopped.isDone() && !engine.calls.isClosed();
    }

    private void assign() {
        List<Member> share = Crews.sources(engine.layout().members(), crew);
        sources.values().forEach(source -> source.assigned = false);
        for (Member member : share) {
            Source source = sources.computeIfAbsent(member.getAddress(), Source::new);
            source.id = member.getId();
            source.assigned = true;
        }
        sources.values().removeIf(source -> !source.assigned && !source.asking && source.holding.isEmpty());
        limit = share.isEmpty() ? 0 : (concurrency + share.size() - 1) / share.size();
    }

    private void giveBack(long receivedBefore) {
        while (!waiting.isEmpty() && waiting.element().receivedAt < receivedBefore) {
            Item item = waiting.remove();
            item.source.holding.remove(item.work.getTicket());
            item.source.news.addReleased(item.work.getTicket());
            item.source.passedOverAt = Math.min(item.source.passedOverAt, runs);
            expectOffer(item.source);
        }
    }

    private void expectOffer(Source source) {
        source.offerDueAt = engine.timers.now()
                + Limits.WORK_RENEWAL_MILLIS
                + Math.max(source.roundTripMillis, engine.calls.allowanceMillis());
    }

    /** What it was given back has gone to another worker, or it is down. */
    private void forfeitTurn(Source source) {
        if (source.passedOverAt != NEVER && waiting.stream().noneMatch(item -> item.source == source)) {
            source.passedOverAt = NEVER;
        }
    }

    /** Those that have had a turn wait for one that was passed over, or the nearest would win every free place. */
    private void ask() {
        long longestPassedOver = NEVER;
        for (Source source : sources.values()) {
            longestPassedOver = Math.min(longestPassedOver, source.assigned ? source.passedOverAt : NEVER);
        }
        for (Source source : sources.values()) {
            if (source.assigned && !source.asking && source.lastRun <= longestPassedOver) {
                source.asking = true;
                expectOffer(source);
                source.news.setLimit(limit);
                tell(source);
            }
        }
    }

    /** It asks for more a little before it runs out, so that no run waits for a round trip. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void proceed() {
        while (running < concurrency && !waiting.isEmpty()) {
            Item item = waiting.remove();
            running++;
            item.source.lastRun = ++runs;
            item.source.passedOverAt = NEVER;
            run.apply(item.work.getNotice()).whenComplete((result, failure) -> ended(item, failure));
        }
        if (isActive() && running + waiting.size() < concurrency + concurrency / 2) {
            ask();
        }
        if (stopping && running == 0 && calls == 0) {
            stopped.complete(null);
        }
    }

    private void ended(Item item, @Nullable Throwable failure) {
        running--;
        Source source = item.source;
        long ticket = item.work.getTicket();
        source.holding.remove(ticket);
        if (failure != null) {
            Throwable cause = Engine.cause(failure);
            String message = cause.toString();
            if (cause instanceof NotPendingException) {
                source.news.addReleased(ticket);
            } else {
                source.news
                        .addFailedBuilder()
                        .setTicket(ticket)
                        .setMessage(message.substring(0, Math.min(message.length(), FAILURE_CHARS)));
            }
            tell(source);
        }
        proceed();
    }

    /** If this is lost, the tickets expire. */
    private void tell(Source source) {
        TakeWork.Builder news = source.news;
        if (news.build().getSerializedSize() == 0 || engine.calls.isClosed()) {
            return;
        }
        source.news = TakeWork.newBuilder();
        boolean asks = news.getLimit() > 0;
        long sentAt = engine.timers.now();
        Call call = new Call(
                Request.newBuilder().setTakeWork(news.setObserver(observer).setWorker(worker)),
                sentAt + CALL_MILLIS,
                response -> {
                    if (!asks) {
                        source.roundTripMillis = engine.timers.now() - sentAt;
                    }
                    answered(source, asks, response.getWorkList());
                },
                failure -> engine.timers.after(RETRY_MILLIS, () -> answered(source, asks, List.of())));
        call.addressee = engine.peer(source.address);
        call.addresseeId = source.id;
        calls++;
        engine.calls.start(call);
    }

    private void answered(Source source, boolean asked, List<WorkItem> work) {
        calls--;
        source.asking &= !asked;
        for (WorkItem item : work) {
            source.holding.add(item.getTicket());
            waiting.add(new Item(item, source, engine.timers.now()));
        }
        if (asked) {
            forfeitTurn(source);
        }
        if (stopping) {
            giveBack(Long.MAX_VALUE);
            tell(source);
        }
        proceed();
    }
}
