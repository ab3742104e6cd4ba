package io.lhstore.core.replica;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Grants;
import io.lhstore.protocol.wire.Grant;
import io.lhstore.protocol.wire.Marks;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Start;
import io.lhstore.protocol.wire.Table;
import io.lhstore.raft.Registration;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells restarted replicas among too few voters which configurations are over. The node may have got
 * its table from an old disk or from former members, so it goes only by one that a quorum of the control group has
 * confirmed since it started. Once is enough: a later change of members is seen by this replica, or by a majority
 * without it.
 *
 * <p>The same answer has the marks of this node's folders. So a start whose table is confirmed has also been <em>vetted</em>.
 * Once a bench needs that, a second question <em>registers</em> the start, which learns in return of all others, and of the buckets' last grants.
 */
public final class ConfirmedTable {
    /** The node's folder, as the control group knows it. */
    public interface Folder {
        /** Acts on the marks, and returns whether this start may go on. */
        boolean vet(Marks marks);

        void addMark(Report.Builder report);

        /** The number of this start. */
        long start();

        /** Refuses all earlier starts than these from now on, and returns whether this one may go on. */
        boolean learnStarts(List<Start> registered);
    }

    private static final long UNKNOWN = Long.MAX_VALUE;

    private final Context context;
    private final Runnable registered;
    private final Int2ObjectMap<Grant> grants = new Int2ObjectOpenHashMap<>();
    private long version = UNKNOWN;
    private int registrar;
    private boolean isAwaited;
    private @Nullable Folder folder;
    private boolean asking;

    ConfirmedTable(Context context, Runnable registered) {
        this.registered = registered;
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
    public boolean isConfirmed() {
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

    /** What the control group has told this start about that group, if it has registered. */
    @Nullable
    Registration registration(int group) {
        return registrar == 0
                ? null
                : new Registration(registrar, grants.getOrDefault(group, Grant.getDefaultInstance()));
    }

    /** A bench that names a registrar may be waiting for this start. There is none below the feature level for that. */
    void registerSoon() {
        isAwaited = true;
    }

    long start() {
        return folder == null ? 0 : folder.start();
    }

    /** It registers anew with a rebuilt control group. */
    void tick() {
        Folder own = folder;
        if (own == null || asking) {
            return;
        }
        if (version == UNKNOWN) {
            ask(0, table -> confirm(own, table));
        } else if (isAwaited && registrar < Grants.registrar(context.layout.version())) {
            ask(own.start(), table -> register(own, table));
        }
    }

    private void ask(long registers, Consumer<Table> answered) {
        asking = true;
        Request request = Request.newBuilder()
                .setFetchTable(Request.FetchTable.newBuilder()
                        .setSince(context.layout.version())
                        .setPage(0)
                        .setMarksOf(hasMarks() || registers != 0 ? context.self() : 0)
                        .setRegisters(registers)
                        .setConfirmed(true))
                .build();
        context.questions.add(new PeerContext.Question(request, answer -> {
            asking = false;
            if (answer.getCode() == Response.Code.OK) {
                answered.accept(answer.getTable());
            }
        }));
    }

    /** A copy from before the upgrade asks again once it has the table. */
    private void confirm(Folder own, Table table) {
        if (table.hasMarks() ? own.vet(table.getMarks()) : table.getFeatureLevel() < FeatureLevel.FOLDER_MARKS) {
            version = table.getVersion();
        }
    }

    private void register(Folder own, Table table) {
        if (own.learnStarts(table.getMarks().getStartsList())) {
            registrar = Grants.registrar(table.getVersion());
            grants.clear();
            table.getMarks().getGrantsList().forEach(grant -> grants.put(grant.getGroup(), grant));
            registered.run();
        }
    }
}
