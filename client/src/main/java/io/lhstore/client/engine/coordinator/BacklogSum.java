package io.lhstore.client.engine.coordinator;

import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Response;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Many buckets' backlogs as one, so that a thin client need not ask each. See {@code Coordinate.Survey}. */
final class BacklogSum {
    private static final int EXAMPLES = 20;

    private final Map<ObserverDefinition, BucketBacklog.Observer.Builder> observers = new LinkedHashMap<>();
    private final Map<ObserverDefinition, Integer> ready = new LinkedHashMap<>();
    private final BucketBacklog.Builder sum = BucketBacklog.newBuilder().setVersion(Long.MAX_VALUE);
    private int buckets;

    static CompletableFuture<Response.Builder> survey(Engine engine, Coordinate.Survey survey, long deadline) {
        BacklogSum sum = new BacklogSum();
        return Backlogs.ofEach(engine, survey, deadline, sum::add)
                .thenApply(all -> Response.newBuilder().setBacklog(sum.total()));
    }

    void add(BucketBacklog bucket) {
        buckets++;
        sum.setLocks(sum.getLocks() + bucket.getLocks())
                .setPromoting(sum.getPromoting() || bucket.getPromoting())
                .setEstimated(sum.getEstimated() || bucket.getEstimated())
                .setVersion(Math.min(sum.getVersion(), bucket.getVersion()));
        bucket.getObserversList().stream()
                .filter(part -> !Parked.isName(part.getDefinition().getName()))
                .forEach(this::addPart);
    }

    private void addPart(BucketBacklog.Observer part) {
        BucketBacklog.Observer.Builder all = observers.computeIfAbsent(
                part.getDefinition(),
                defined -> BucketBacklog.Observer.newBuilder().setDefinition(defined));
        ready.merge(part.getDefinition(), part.getSearching() ? 0 : 1, Integer::sum);
        all.setPending(all.getPending() + part.getPending())
                .setRuns(all.getRuns() + part.getRuns())
                .setFailing(all.getFailing() + part.getFailing());
        if (part.getOldest() != 0 && (all.getOldest() == 0 || part.getOldest() < all.getOldest())) {
            all.setOldest(part.getOldest());
        }
        if (part.getExamplesCount() > 0) {
            List<BucketBacklog.Failing> worst = Stream.concat(
                            all.getExamplesList().stream(), part.getExamplesList().stream())
                    .sorted(Comparator.comparingInt(BucketBacklog.Failing::getFailures)
                            .reversed())
                    .limit(EXAMPLES)
                    .toList();
            all.clearExamples().addAllExamples(worst);
        }
    }

    BucketBacklog total() {
        sum.clearObservers();
        observers.forEach(
                (defined, all) -> sum.addObservers(all.setSearching(ready.getOrDefault(defined, 0) < buckets)));
        return sum.build();
    }
}
