package io.lhstore.client.admin;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.client.Outcome;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.admin.survey.Survey;
import io.lhstore.client.driver.Driver;
import io.lhstore.client.engine.Commit;
import io.lhstore.client.engine.Engine;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Request;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds locks, and ends their transactions. */
record Locks(Cluster cluster, Driver driver) {

    /** Nodes find out within a few seconds that a lock's transaction has ended, or at once if somebody waits for it. */
    private static final int CLEARING_LOOKS = 20;

    private static final int LOOK_MILLIS = 250;

    List<Lock> oldest(int limit) {
        Survey survey =
                cluster.survey(Request.Inspect.newBuilder().setLocks(limit).build());
        // After a change of leader, only the primary's knows the owner.
        Map<Long, NodeInfo.Lock> owned = new HashMap<>();
        locksIn(survey).filter(lock -> !lock.getOwner().isEmpty()).forEach(lock -> owned.put(lock.getStart(), lock));
        return survey.infos().stream()
                .flatMap(info -> info.getLocksList().stream()
                        .map(lock -> new Lock(
                                Key.decode(lock.getKey()),
                                Key.decode(lock.getPrimary()),
                                lock.getStart(),
                                lock.getAgeMillis(),
                                lock.getBucket(),
                                Loops.nodeOf(info.getMember().getId(), survey.layout()),
                                owned.getOrDefault(lock.getStart(), lock).getOwner(),
                                owned.getOrDefault(lock.getStart(), lock).getHost())))
                .sorted(Comparator.comparingLong(Lock::ageMillis).reversed())
                .limit(limit)
                .toList();
    }

    Optional<Outcome> abort(long start) {
        Survey survey = search(start);
        Optional<ByteString> primary = primaryOf(start, survey);
        if (primary.isEmpty() && !survey.late().isEmpty()) {
            throw new UnavailableException(
                    survey.late().get(0).getAddress() + " does not answer, and may have its locks");
        }
        Optional<Outcome> outcome = primary.map(key -> Engine.outcomeOf(
                Driver.join(driver.call(null, Commit.settling(key, start, 0, 0).build(), driver.timeoutMillis()))));
        for (int look = 0;
                look < CLEARING_LOOKS && primaryOf(start, search(start)).isPresent();
                look++) {
            Cluster.pause(LOOK_MILLIS);
        }
        return outcome;
    }

    private Survey search(long start) {
        return cluster.survey(
                Request.Inspect.newBuilder().setLocks(100).setLocksOf(start).build());
    }

    private static Optional<ByteString> primaryOf(long start, Survey survey) {
        return locksIn(survey)
                .filter(lock -> lock.getStart() == start)
                .map(NodeInfo.Lock::getPrimary)
                .findFirst();
    }

    private static Stream<NodeInfo.Lock> locksIn(Survey survey) {
        return survey.infos().stream().flatMap(info -> info.getLocksList().stream());
    }
}
