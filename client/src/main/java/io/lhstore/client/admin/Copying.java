package io.lhstore.client.admin;

import io.lhstore.client.Observers;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.admin.survey.Jobs;
import io.lhstore.client.driver.ClusterObservers;
import io.lhstore.client.driver.Driver;
import io.lhstore.client.driver.Pager;
import io.lhstore.client.driver.ScanPages;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.protocol.LoadPage;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The steps of backup and restore, in the terms of the wire protocol. Applications use {@link Backups}. */
public final class Copying {
    /** The node did not answer, so another should do the errand. */
    public static final class SilentNodeException extends Exception {
        private static final long serialVersionUID = 1;

        public SilentNodeException(UnavailableException cause) {
            super(cause.getMessage(), cause);
        }
    }

    private static final int SILENCE_MILLIS = 5000;
    private static final int MOST_TAKE_OVERS = 10;
    private static final int LONGEST_POLL_MILLIS = 250;

    private final Driver driver;
    private final Cluster cluster;

    Copying(Driver driver, Cluster cluster) {
        this.driver = driver;
        this.cluster = cluster;
    }

    /** A hint: one node's table, which may be of any age. */
    public Layout layout() {
        return cluster.layout();
    }

    /** With every change that was made before this call. Without the control group it waits, and then fails. */
    public Layout confirmedLayout() {
        return cluster.confirmedLayout();
    }

    /** The newest table that any node which answers has. It needs no quorum. */
    public Layout newestLayout() {
        return cluster.survey(Cluster.BRIEF).layout();
    }

    /** The table by which an errand's nodes are chosen. */
    public Layout layoutFor(Errand errand) {
        // After the check before a recovery, only the nodes that answer are left.
        return errand.getRestore().getOnlyCheck() && errand.getRestore().getRangesCount() > 0
                ? newestLayout()
                : layout();
    }

    /** The observers that a backup of that snapshot needs, as the buckets' leaders know them. Only a partial one needs births. */
    public ObserverSet observersAt(long snapshot, boolean skipUnavailable) {
        return driver.awaitInTime(engine -> skipUnavailable
                ? Backlogs.observersOfAvailable(engine, snapshot)
                : Backlogs.observersAt(engine, snapshot)
                        .thenApply(all ->
                                ObserverSet.newBuilder().addAllObservers(all).build()));
    }

    /** What the bucket with that position says of its observers in the snapshot. */
    public BucketBacklog backlog(long snapshot, long position) {
        return driver.awaitInTime(engine -> Backlogs.of(engine, position, snapshot));
    }

    /** The notifications of one range, with no word from any other. Only those of {@link #observersAt} are whole. */
    public Stream<Observers.Notification> pending(Snapshot snapshot, Range bucket) {
        return ClusterObservers.listed(driver, snapshot, bucket);
    }

    /**
     * The jobs, with the sweeps that were under way at that snapshot even if they have left the table. Without the control
     * group or the right to ask it, those of the given table.
     */
    public List<ClusterJob> jobsSince(long snapshot, Layout table) {
        try {
            return new Jobs(cluster).order(JobOrder.newBuilder().setDuring(snapshot));
        } catch (RefusedException | UnavailableException e) {
            return table.jobs();
        }
    }

    /** The caller keeps the timestamp readable. If the scan is of all tables, each entry has its commit. */
    public Pager pages(long timestamp, Scan scan) {
        return ScanPages.of(driver, timestamp, scan, scan.filter().getAllTables());
    }

    /** For {@code Snapshot.changes}. Each entry has its commit, and says whether it is a deletion. */
    public Pager changes(long since, long timestamp, Scan scan, boolean keysOnly) {
        return ScanPages.changes(driver, since, timestamp, scan, keysOnly);
    }

    /**
     * Commits the entries, which are in key order, in buckets that are closed for that round of a restore. Gives those
     * that a refill has left out.
     */
    public CompletableFuture<List<Response.Entry>> load(List<Response.Entry> entries, long round) {
        int image = driver.awaitInTime(engine -> CompletableFuture.completedFuture(engine.image()));
        CompletableFuture<List<Response.Entry>> loaded = CompletableFuture.completedFuture(new ArrayList<>());
        for (List<Response.Entry> own : LoadPage.byBucket(entries, image)) {
            loaded = loaded.thenCompose(leftOut -> load(own, 0, round, leftOut));
        }
        return loaded;
    }

    private CompletableFuture<List<Response.Entry>> load(
            List<Response.Entry> entries, int from, long round, List<Response.Entry> leftOut) {
        return from == entries.size()
                ? CompletableFuture.completedFuture(leftOut)
                : cluster.ask(null, LoadPage.request(entries, from, round)).thenCompose(answer -> {
                    answer.getLeftOutList().forEach(index -> leftOut.add(entries.get(from + index)));
                    return load(entries, LoadPage.resumeAt(entries, from, answer), round, leftOut);
                });
    }

    /** Has that node do the errand, and waits for its end. */
    public ErrandState run(String address, Errand errand, Consumer<ErrandState> progress) throws SilentNodeException {
        Request request = Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder().setErrand(errand))
                .build();
        for (long waited = 0; ; ) {
            ErrandState state;
            try {
                state = Driver.join(cluster.ask(address, request, Math.min(SILENCE_MILLIS, driver.timeoutMillis())))
                        .getErrand();
            } catch (UnavailableException e) {
                throw new SilentNodeException(e);
            }
            if (state.getUnfit()) {
                throw new UnfitNodeException(state.getTrouble());
            } else if (!state.getTrouble().isEmpty()) {
                throw new UnavailableException(state.getTrouble());
            }
            progress.accept(state);
            if (state.getDone()) {
                return state;
            }
            long pause = Math.min(2 + waited / 8, LONGEST_POLL_MILLIS);
            Cluster.pause(pause);
            waited += pause;
        }
    }

    /** The addresses of the storage nodes that are up. */
    public static List<String> workers(Layout layout) {
        return workersOfLevel(layout, 0).map(Member::getAddress).toList();
    }

    private static Stream<Member> workersOfLevel(Layout layout, int level) {
        return layout.members().stream()
                .filter(member -> member.getRole() == Member.Role.ANY && member.getFeatureLevel() >= level)
                .filter(member -> member.getState() == Member.State.UP || member.getState() == Member.State.DRAINING);
    }

    /** Those of the nodes that answer now, or all if none does. With no control group, the table calls lost nodes up. */
    public List<String> answering(List<String> nodes) {
        Set<String> answered = cluster.inspect(nodes, Cluster.BRIEF).infos().keySet();
        return answered.isEmpty() ? nodes : List.copyOf(answered);
    }

    /** Has any node direct the errand. If that one falls silent or is unfit, another goes on from what is done. */
    ErrandState direct(Errand errand, Consumer<ErrandState> progress) {
        Errand timed = errand.hasBackup()
                ? errand.toBuilder().setTimeoutMillis(driver.timeoutMillis()).build()
                : errand;
        if (errand.hasRestore() && !errand.getRestore().getOnlyCheck()) {

            timed = new Restores(cluster).dated(errand);
        }
        // No director is of an earlier release than one whose files it may find.
        int level = 0;
        Map<String, String> unfit = new TreeMap<>();
        String silence = "no storage node is up";
        for (int takeOvers = 0; takeOvers < MOST_TAKE_OVERS; takeOvers++) {
            Layout layout = layoutFor(errand);
            level = workersOfLevel(layout, level)
                    .mapToInt(Member::getFeatureLevel)
                    .max()
                    .orElse(level);
            List<String> nodes = new ArrayList<>(
                    workersOfLevel(layout, level).map(Member::getAddress).toList());
            nodes.removeAll(unfit.keySet());
            if (nodes.isEmpty()) {
                break;
            }
            List<String> fit = takeOvers == 0 ? nodes : answering(nodes);
            String node = fit.get(Math.floorMod(errand.getId() + takeOvers, fit.size()));
            try {
                ErrandState end = run(node, timed, progress);
                new Restores(cluster).noteReported(end);
                Set<String> warnings = new TreeSet<>(end.getWarningsList());
                warnings.addAll(unfit.values());
                return end.toBuilder().clearWarnings().addAllWarnings(warnings).build();
            } catch (SilentNodeException e) {
                silence = String.valueOf(e.getMessage());
            } catch (UnfitNodeException e) {
                unfit.put(node, String.valueOf(e.getMessage()));
            }
        }
        throw unfit.isEmpty()
                ? new UnavailableException(silence)
                : new RefusedException(unfit.values().iterator().next());
    }

    /** Records that the certificates with these serial numbers are refused. */
    public void revoke(List<String> serials) {
        if (!serials.isEmpty()) {
            cluster.order(AdminRequest.newBuilder()
                    .setConfigure(AdminRequest.Configure.newBuilder()
                            .addAllRevoke(serials)
                            .setInherited(true)));
        }
    }
}
