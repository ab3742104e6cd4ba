package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.bench.workload.Visit;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.testing.Crashes;
import io.lhstore.lab.score.KeyGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab orphans}. */
@Command(name = "orphans", description = "Workers die in mid-commit on the hottest row, a thousand times an hour.")
public final class Orphans extends Experiment {
    private static final Dataset DATA = Dataset.hot(20_000);
    private static final double SECONDS_BETWEEN_DEATHS = 3.6;
    private static final double SLOW_SECONDS = 8;
    private static final int SLOW_WORKERS = 2;
    private static final int UNREAD_KEYS = 10;

    @Option(names = "--deaths")
    private int deaths = 15;

    @Option(names = "--rate", description = "Transactions a second of the `hot` workload.")
    private double rate = 2000;

    @Override
    void conduct(Lab lab) {
        Crawl crawl = lab.loadedCrawl(DATA);
        Run load = lab.startLoad(crawl, rate);
        List<Crashes.Stage> stages = List.of(Crashes.Stage.values());

        List<KeyGroup> unread = new ArrayList<>();
        for (Crashes.Stage stage : stages) {
            unread.add(KeyGroup.named("unread/" + stage, UNREAD_KEYS));
            Crashes.dieAt(unread.getLast().written(lab.clients.store(0), lab.random()), stage);
        }
        CompletableFuture<Double> swept = CompletableFuture.supplyAsync(
                () -> lab.await(
                        "the locks that nobody reads are gone", Duration.ofMinutes(2), _ -> noneLocked(lab, unread)),
                Thread::startVirtualThread);

        double longest = 0;
        for (int death = 0; death < deaths; death++) {
            Crashes.Stage stage = stages.get(death % stages.size());
            double blocked = dieAndTimeRecovery(lab, crawl, stage);
            lab.score.note("died at %s; the row took a commit again after %.2f s".formatted(stage, blocked));
            longest = Math.max(longest, blocked);
            Lab.sleep(SECONDS_BETWEEN_DEATHS - blocked);
        }
        Measurement measured = lab.stop(load);

        load = lab.startLoad(crawl, rate);
        long rolledBack = Stream.generate(() -> slowWorkerCommits(lab, crawl))
                .limit(SLOW_WORKERS)
                .filter(committed -> !committed)
                .count();
        long failed = lab.stop(load).total().failed() + measured.total().failed();

        lab.score.atMost("longest time from a death to the row's next commit, s", longest, 3);
        lab.score.report(
                "longest transaction of the load meanwhile, s", measured.total().maxMillis() / 1000);
        lab.score.none("live workers that held the row for 8 s and were rolled back", rolledBack);
        lab.score.atMost("time until the locks that nobody reads were gone, s", swept.join(), 60);
        lab.score.none("failed transactions", failed);
        for (int i = 0; i < stages.size(); i++) {
            unread.get(i).expect(lab.clients, lab.score, stages.get(i) == Crashes.Stage.PRIMARY_COMMITTED);
        }
        lab.score.include(crawl.audit(true));
    }

    private static boolean noneLocked(Lab lab, List<KeyGroup> groups) {
        return lab.admin.locks(10_000).stream()
                .noneMatch(
                        lock -> groups.stream().anyMatch(group -> group.keys().contains(lock.key())));
    }

    private static double dieAndTimeRecovery(Lab lab, Crawl crawl, Crashes.Stage stage) {
        while (true) {
            Visit visit = onHottestRow(lab, crawl);
            try (Store victim = lab.cluster.builder().connect()) {
                Crashes.dieAt(written(victim, visit), stage);
            } catch (ConflictException lostToTheLoad) {
                crawl.ended(visit, false);
                continue;
            }
            long death = System.nanoTime();
            crawl.ended(visit, stage == Crashes.Stage.PRIMARY_COMMITTED);
            Visit next = onHottestRow(lab, crawl);
            lab.clients.commit(0, next);
            crawl.ended(next, true);
            return Lab.secondsSince(death);
        }
    }

    private static boolean slowWorkerCommits(Lab lab, Crawl crawl) {
        var held = new CompletableFuture<Boolean>();
        BooleanSupplier dawdle = () -> {
            Lab.sleep(SLOW_SECONDS);
            return held.complete(true);
        };
        while (!held.isDone()) {
            Visit visit = onHottestRow(lab, crawl);
            try (Transaction transaction = written(lab.clients.store(0), visit)) {
                Crashes.stallAtLocks(transaction, dawdle);
                crawl.ended(visit, true);
                return true;
            } catch (ConflictException e) {
                crawl.ended(visit, false);
            }
        }
        return false;
    }

    private static Visit onHottestRow(Lab lab, Crawl crawl) {
        return Stream.generate(() -> crawl.draw(lab.random()))
                .filter(visit -> visit.reads().contains(DATA.score(0)))
                .findFirst()
                .orElseThrow();
    }

    private static Transaction written(Store store, Visit visit) {
        Transaction transaction = store.begin();
        visit.attempt(transaction.getAll(visit.reads())).forEach(transaction::put);
        return transaction;
    }
}
