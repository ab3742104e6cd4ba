package io.lhstore.client.admin;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.admin.survey.Survey;
import io.lhstore.client.driver.Driver;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.StandbyFeeds;
import io.lhstore.protocol.wire.FeedState;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Each node judges certificates by its own table, so a revocation holds only once all have it on their disks. */
final class RevocationSpread {
    private RevocationSpread() {}

    /** For one that the control group has recorded. A node that joins later gets a table which has it. */
    static void await(Cluster cluster) {
        Layout recorded = cluster.confirmedLayout();
        List<Member> unsure = new ArrayList<>(Survey.members(recorded));
        cluster.patiently(() -> {
            Survey survey =
                    new Survey(recorded, Cluster.BRIEF, cluster.inspect(Cluster.addresses(unsure), Cluster.BRIEF));
            unsure.removeIf(member -> {
                NodeInfo info = survey.info(member.getId());
                return info != null
                        && info.getTableVersion() >= recorded.version()
                        && !info.getCondition().getRevocationUnsynced();
            });
            if (!unsure.isEmpty()) {
                throw unconfirmed(
                        unsure.stream()
                                .map(loop -> "node " + Loops.nodeOf(loop.getId(), recorded) + " (" + Loops.process(loop)
                                        + ")")
                                .distinct()
                                .collect(Collectors.joining(", ")),
                        "Revoke it again once they are back, or removed");
            }
            return true;
        });
        if (!standbysUpTo(Long.MAX_VALUE, recorded).isEmpty()) {
            awaitStandbys(cluster);
        }
    }

    /** A standby records its source's revocations before it completes a later snapshot. */
    private static void awaitStandbys(Cluster cluster) {
        Request.Builder question = Request.newBuilder()
                .setTimestamps(Request.Timestamps.newBuilder().setCount(1));
        long now = Driver.join(cluster.ask(null, question)).getTimestamp();
        cluster.patiently(() -> {
            List<String> behind = standbysUpTo(now, cluster.confirmedLayout());
            if (!behind.isEmpty()) {
                throw unconfirmed(
                        "the standbys with the feeds " + String.join(", ", behind),
                        "Revoke it there too, or again here once they are upgraded and have caught up");
            }
            return true;
        });
    }

    private static List<String> standbysUpTo(long timestamp, Layout layout) {
        return layout.feeds().stream()
                .filter(feed -> feed.getRevocationsUntil() <= timestamp)
                .map(FeedState::getName)
                .filter(StandbyFeeds::includes)
                .toList();
    }

    private static UnavailableException unconfirmed(String who, String advice) {
        return new UnavailableException(
                "the revocation is recorded, but these have not confirmed it, and may serve the certificate until they hear of it: "
                        + who + ". " + advice);
    }
}
