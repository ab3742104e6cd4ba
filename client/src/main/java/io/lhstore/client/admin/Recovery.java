package io.lhstore.client.admin;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Engine;
import io.lhstore.protocol.FeatureLevel;
import io.lhstore.protocol.Generations;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Layout;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.FindCommits;
import io.lhstore.protocol.wire.FoundCommits;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Rebuild;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The way back from lost majorities, from {@link Admin#recovery}: first {@link #rebuild}, then {@link #settle}. Either
 * may be interrupted and run again.
 */
public final class Recovery {
    /** The newest table, and what each of its members that answers says about itself. */
    public record View(Layout layout, List<NodeInfo> nodes) {}

    /** How it reaches the cluster: through a store, or through the simulator. */
    public interface Link {
        View look(Request.Inspect what);

        /** To that node, or without an address to the leader that the request is for. */
        CompletableFuture<Response> ask(@Nullable String address, Request request);

        Response await(CompletableFuture<Response> answer);

        void pause(long millis);
    }

    private static final int POLL_MILLIS = 250;
    private static final int POLLS = 120;

    /** Long enough for an election, and for a leader without a quorum to give up. */
    private static final int SECOND_LOOK_MILLIS = 3000;

    private static final Request.Inspect LOCKS =
            Cluster.FULL.toBuilder().setLocks(1000).build();

    private final Link link;

    public Recovery(Link link) {
        this.link = link;
    }

    /** The groups that have lost a majority, if the nodes that do not answer are gone for good. Changes nothing. */
    public List<Loss> losses() {
        link.pause(SECOND_LOOK_MILLIS);
        return new Losses(link.look(Cluster.FULL)).all();
    }

    /**
     * Rebuilds every lost group from its best survivor, or empty if it has none, and returns once all groups serve.
     * Commits that only the lost disks held are gone, also if those disks come back.
     *
     * @param rebuilt is told of each group as soon as that can't be undone
     */
    public void rebuild(Consumer<Loss> rebuilt) {
        link.pause(SECOND_LOOK_MILLIS);
        watch(Cluster.FULL, view -> {
            Losses losses = new Losses(view);
            // Buckets need a fresh timestamp, and the control group to take note of them.
            List<Loss> system = losses.all().stream()
                    .filter(loss -> !Groups.isBucket(loss.group()))
                    .toList();
            if (!system.isEmpty()) {
                order(view, losses, system, losses.newestTimestamp(), rebuilt);
            } else if (!losses.all().isEmpty()) {
                order(view, losses, losses.all(), timestamp(), rebuilt);
            }
        });
    }

    private void order(View view, Losses losses, List<Loss> chosen, long timestamp, Consumer<Loss> rebuilt) {
        for (NodeInfo node : view.nodes()) {
            if (FeatureLevel.of(node.getMember().getFeatureLevel()) < 2) {
                throw new RefusedException("upgrade node " + node.getMember().getId() + " first: it can't recover");
            }
        }
        Map<String, List<Loss>> byHost = new TreeMap<>();
        chosen.forEach(loss -> byHost.computeIfAbsent(losses.host(loss).getAddress(), host -> new ArrayList<>())
                .add(loss));
        byHost.forEach((host, there) -> {
            Rebuild.Builder order =
                    Rebuild.newBuilder().setGeneration(losses.nextGeneration()).setTimestamp(timestamp);
            there.forEach(
                    loss -> order.addGroupsBuilder().setGroup(loss.group()).setLevel(loss.level()));
            chosen.stream().flatMap(loss -> loss.down().stream()).distinct().forEach(order::addDown);
            granted(link.ask(host, admin(AdminRequest.newBuilder().setRebuild(order))));
            there.forEach(rebuilt);
        });
    }

    /** Looks until it has seen every group serve. In a large cluster, some group is always between two leaders. */
    private void watch(Request.Inspect what, Consumer<View> each) {
        Set<Integer> seen = new HashSet<>();
        for (int poll = 0; ; poll++) {
            View view = link.look(what);
            each.accept(view);
            serving(view).forEach(seen::add);
            Optional<Integer> unseen = Survey.placements(view.layout()).stream()
                    .map(Placement::getGroup)
                    .filter(group -> !seen.contains(group))
                    .findFirst();
            if (unseen.isEmpty()) {
                return;
            }
            if (poll == POLLS) {
                throw new UnavailableException(
                        Groups.name(unseen.get()) + " does not serve: see `lhstore status`, and then run this again");
            }
            link.pause(POLL_MILLIS);
        }
    }

    /** Without those whose last split or rebuilding the table does not show yet. */
    private static Stream<Integer> serving(View view) {
        return view.nodes().stream()
                .flatMap(node -> node.getReplicasList().stream())
                .filter(replica -> {
                    Placement placement = view.layout().placement(replica.getGroup());
                    return replica.getServing()
                            && placement != null
                            && placement.getLevel() == replica.getLevel()
                            && !Generations.isReplaced(placement.getConfigIndex(), replica.getLastIndex());
                })
                .map(NodeInfo.Replica::getGroup);
    }

    /** How many transactions have locks that only {@link #settle} can release. Every group must be serving. */
    public int undecided() {
        return undecidedLocks().size();
    }

    /**
     * Decides the transactions whose primaries no longer know their outcome. One is committed if any key anywhere has a
     * version of it, so every node reads all its rows, unless there is no such transaction.
     */
    public void settle(Consumer<Casualty> settled) {
        for (var locks = undecidedLocks(); !locks.isEmpty(); locks = undecidedLocks()) {
            Map<Long, Long> commits = findCommits(locks.keySet());
            locks.forEach((start, held) -> settled.accept(settle(start, commits.getOrDefault(start, 0L), held)));
        }
    }

    /** By start timestamp. They are the oldest, since all others go within seconds. Every bucket has then been seen to serve, so none hides a proof. */
    private Map<Long, List<NodeInfo.Lock>> undecidedLocks() {
        Map<Long, List<NodeInfo.Lock>> locks = new TreeMap<>();
        watch(
                LOCKS,
                view -> view.nodes().stream()
                        .flatMap(node -> node.getLocksList().stream())
                        .forEach(lock -> locks.computeIfAbsent(lock.getStart(), start -> new ArrayList<>())
                                .add(lock)));
        Map<Long, CompletableFuture<Response>> answers = new TreeMap<>();
        locks.forEach((start, held) -> answers.put(
                start,
                link.ask(
                        null,
                        about(held.get(0).getPrimary(), start)
                                .setCheck(Request.Check.getDefaultInstance())
                                .build())));
        locks.keySet().removeIf(start -> {
            CompletableFuture<Response> answer = answers.get(start);
            return answer == null || link.await(answer).getCode() != Response.Code.TOO_OLD;
        });
        return locks;
    }

    private Map<Long, Long> findCommits(Set<Long> starts) {
        Request search = admin(AdminRequest.newBuilder()
                .setFindCommits(FindCommits.newBuilder().setId(timestamp()).addAllStarts(starts)));
        List<String> searching = new ArrayList<>();
        link.look(Cluster.BRIEF)
                .nodes()
                .forEach(node -> searching.add(node.getMember().getAddress()));
        Map<Long, Long> commits = new HashMap<>();
        while (!searching.isEmpty()) {
            link.pause(POLL_MILLIS);
            Map<String, CompletableFuture<Response>> answers = new TreeMap<>();
            searching.forEach(address -> answers.put(address, link.ask(address, search)));
            answers.forEach((address, answer) -> {
                FoundCommits found = granted(answer).getFoundCommits();
                commits.putAll(found.getCommitsMap());
                if (found.getDone()) {
                    searching.remove(address);
                }
            });
        }
        return commits;
    }

    private Casualty settle(long start, long commit, List<NodeInfo.Lock> locks) {
        List<CompletableFuture<Response>> answers = new ArrayList<>();
        ByteString primary = locks.get(0).getPrimary();
        Set<ByteString> keys = new LinkedHashSet<>();
        locks.forEach(lock -> keys.add(lock.getKey()));
        boolean whole = keys.contains(primary);
        List<Key> locked = keys.stream().map(Key::decode).toList();
        // A marker at the primary also settles any lock that is still on its way.
        keys.add(primary);
        for (ByteString key : keys) {
            Request.Builder request = about(key, start);
            if (commit != 0) {
                request.getCommitBuilder().setCommit(commit).setSecondary(true);
            } else {
                request.setRollback(Request.Rollback.getDefaultInstance());
            }
            answers.add(link.ask(null, request.build()));
        }
        answers.forEach(this::granted);
        return new Casualty(
                commit == 0 ? Casualty.Fate.ROLLED_BACK : whole ? Casualty.Fate.COMPLETED : Casualty.Fate.TORN,
                start,
                commit,
                Key.decode(primary),
                locked);
    }

    private long timestamp() {
        Request request = Request.newBuilder()
                .setTimestamps(Request.Timestamps.newBuilder().setCount(1))
                .build();
        return granted(link.ask(null, request)).getTimestamp();
    }

    private Response granted(CompletableFuture<Response> answer) {
        Response response = link.await(answer);
        if (response.getCode() != Response.Code.OK) {
            throw Engine.failure(response);
        }
        return response;
    }

    private static Request.Builder about(ByteString key, long start) {
        return Request.newBuilder().setKey(key).setTimestamp(start);
    }

    private static Request admin(AdminRequest.Builder request) {
        return Request.newBuilder().setAdmin(request).build();
    }
}
