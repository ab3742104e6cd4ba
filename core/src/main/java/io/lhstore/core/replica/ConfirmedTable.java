package io.lhstore.core.replica;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Marks;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Table;
import org.jspecify.annotations.Nullable;

/**
 * Tells restarted replicas among too few voters which configurations are over. The node may have got
 * its table from an old disk or from former members, so it goes only by one that a quorum of the control group has
 * confirmed since it started. Once is enough: a later change of members is seen by this replica, or by a majority
 * without it.
 *
 * <p>The same answer has the marks of this node's folders. So a start whose table is confirmed has also been <em>vetted</em>.
 */
public final class ConfirmedTable {
    /** The node's folder, as the control group knows it. */
    public interface Folder {
        /** Acts on the marks, and returns whether this start may go on. */
        boolean vet(Marks marks);

        void addMark(Report.Builder report);
    }

    private static final long UNKNOWN = Long.MAX_VALUE;

    private final Context context;
    private long version = UNKNOWN;
    private @Nullable Folder folder;
    private boolean asking;

    ConfirmedTable(Context context) {
        this.context = context;
    }

    /** No table is confirmed before this call. */
    public void vet(Folder own) {
        folder = own;
    }

    /** Only once vetted, or an old copy could replace the mark that tells against it. */
    public void addMark(Report.Builder report) {
        if (folder != null && isConfirmed() && hasMarks()) {
            folder.addMark(report);
        }
    }

    private boolean hasMarks() {
        return context.layout.featureLevel() >= FeatureLevel.FOLDER_MARKS;
    }

    /** Whether the node's table is no older than its start. */
    boolean isConfirmed() {
        return context.layout.version() >= version;
    }

    /** A bucket that the table lacks has not moved yet. */
    long oldestConfiguration(Replica replica) {
        if (!isConfirmed()) {
            return UNKNOWN;
        }
        Placement placement = context.layout.placement(replica.group());
        return placement == null ? 0 : placement.getConfigIndex();
    }

    void tick() {
        Folder own = folder;
        if (own != null && version == UNKNOWN && !asking) {
            asking = true;
            Request request = Request.newBuilder()
                    .setFetchTable(Request.FetchTable.newBuilder()
                            .setSince(context.layout.version())
                            .setPage(0)
                            .setMarksOf(hasMarks() ? context.self() : 0)
                            .setConfirmed(true))
                    .build();
            context.questions.add(new PeerContext.Question(request, answer -> {
                asking = false;
                Table table = answer.getTable();
                // A copy from before the upgrade asks again once it has the table.
                if (answer.getCode() == Response.Code.OK
                        && (table.hasMarks()
                                ? own.vet(table.getMarks())
                                : table.getFeatureLevel() < FeatureLevel.FOLDER_MARKS)) {
                    version = table.getVersion();
                }
            }));
        }
    }
}
