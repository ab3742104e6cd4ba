package io.lhstore.core.control;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Crew;
import io.lhstore.protocol.wire.Enlist;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Numbers each observer's live workers, so that they can share the nodes out among themselves. It is only a hint. */
final class Crews {
    private static final long SILENCE_MILLIS = 3L * Limits.ENLIST_MILLIS;
    private static final int MOST_WORKERS = 200_000;

    private static final class Worker {
        int rank;
        long heardAt;
    }

    /** By the observer's name, a space, and the team's. */
    private final NavigableMap<String, Map<Long, Worker>> byObserver = new TreeMap<>();

    private final long startedAt;
    private long reviewedAt;
    private int workers;

    Crews(long now) {
        startedAt = now;
    }

    Crew enlist(Enlist enlist, long now) {
        if (now - reviewedAt >= Limits.ENLIST_MILLIS / 2) {
            review(now);
        }
        Map<Long, Worker> crew =
                byObserver.computeIfAbsent(enlist.getObserver() + " " + enlist.getTeam(), _ -> new LinkedHashMap<>());
        Worker worker = crew.get(enlist.getWorker());
        if (worker == null) {
            worker = new Worker();
            worker.rank = crew.size();
            if (enlist.getWorker() != 0 && workers++ < MOST_WORKERS) {
                crew.put(enlist.getWorker(), worker);
            }
        }
        worker.heardAt = now;
        return Crew.newBuilder()
                .setRank(worker.rank)
                .setSize(enlist.getWorker() != 0 ? crew.size() : inAllTeams(enlist.getObserver()))
                .setPartial(now - startedAt < SILENCE_MILLIS)
                .build();
    }

    private int inAllTeams(String observer) {
        return byObserver.subMap(observer + " ", observer + "!").values().stream()
                .mapToInt(Map::size)
                .sum();
    }

    private void review(long now) {
        reviewedAt = now;
        workers = 0;
        for (Map<Long, Worker> crew : byObserver.values()) {
            crew.values().removeIf(worker -> now - worker.heardAt > SILENCE_MILLIS);
            int rank = 0;
            for (Worker worker : crew.values()) {
                worker.rank = rank++;
            }
            workers += rank;
        }
        byObserver.values().removeIf(Map::isEmpty);
    }
}
