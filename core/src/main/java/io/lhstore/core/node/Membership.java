package io.lhstore.core.node;

import com.google.protobuf.ByteString;
import io.lhstore.core.control.ControlGroup;
import io.lhstore.core.control.Genesis;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.time.Period;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketState;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Directive;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Lineage;
import io.lhstore.protocol.wire.LogPoint;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Snapshot;
import io.lhstore.protocol.wire.Table;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Which cluster this node is in, and under which id: finding that out, keeping to it, and following the table. */
final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

    /** The head start of the node that a new cluster's table names as a group's leader. */
    private static final int FIRST_ELECTION_PERIODS = 8;

    final Ownership ownership;
    final TableExchange tables;
    private final Member started;
    private final Seeds seeds;
    private final Founding founding;
    private final Pledging pledging;
    private final Context context;
    private final Replicas replicas;
    private final Period asking;

    /** Some node of its own cluster has been heard. */
    private boolean welcomed;

    private boolean warnedOfInvitation;

    /** A founder that stopped now would forget its cluster and release the members, so none is welcomed yet. */
    private boolean foundingUnsynced;

    /** After {@code init}, the other members are told this many more times. */
    private int announcements;

    private int unsyncedRevocations;

    Membership(Member started, List<String> seeds, Context context, Replicas replicas) {
        this.started = started;
        this.seeds = new Seeds(seeds, started.getAddress(), context);
        ownership = new Ownership(started.getAddress(), context);
        founding = new Founding(started.getAddress(), context, this::sendPledge);
        pledging = new Pledging(started.getAddress(), context, ownership, this.seeds, this::sendPledge);
        tables = new TableExchange(context);
        this.context = context;
        this.replicas = replicas;
        asking = context.every(Setting.REPORT_MILLIS);
    }

    /** As it was started, with its id if it has one. */
    Member self() {
        return started.toBuilder().setId(context.self()).build();
    }

    boolean isMember() {
        return context.self() != 0;
    }

    /** Whether some group that the table has here has yet to be proven on this disk. */
    boolean isRefilling() {
        return replicas.all().stream().anyMatch(replica -> replica.raft().isEmptied() && replica.isHome());
    }

    /** A node that was removed is told so, since it may be among others like it, with a control group of their own. */
    boolean turnsAway(Frame frame) {
        Member sender =
                frame.getTableVersion() < context.layout.version() ? context.layout.member(frame.getFrom()) : null;
        if (sender == null || sender.getState() != Member.State.REMOVED) {
            return false;
        }
        // It lacks all other changes, so it must be too old for a later node at that address.
        Table.Builder notice = context.layout.since(context.layout.version()).toBuilder()
                .setSince(frame.getTableVersion())
                .setVersion(frame.getTableVersion() + 1)
                .addMembers(sender);
        context.outbox.send(
                sender.getAddress(),
                PeerMessage.newBuilder()
                        .setDirective(Directive.newBuilder().setTable(notice))
                        .build());
        return true;
    }

    /** Even from a peer that could be an old copy: a removal is for good, and that peer answers no more questions. */
    void heedRemoval(Frame frame) {
        for (PeerMessage message : frame.getPeerList()) {
            Table notice = message.getDirective().getTable();
            if (notice.getMembersCount() == 1
                    && notice.getMembers(0).getId() == context.self()
                    && notice.getMembers(0).getState() == Member.State.REMOVED) {
                follow(notice);
            }
        }
    }

    boolean hasUnsyncedRevocation() {
        return unsyncedRevocations > 0;
    }

    List<String> seeds() {
        return seeds.addresses();
    }

    void tick() {
        if (!asking.isDue()) {
            return;
        }
        if (!isMember()) {
            seeds.survey(self());
            pledging.tick();
        }
        if (isMember() ? !welcomed : mayJoin(seeds.cluster())) {
            seeds.askOne(self(), tables.wantedPage());
        }
        followOwnControlReplica();
        if (isMember() && context.siblings.index() > 0) {
            inviteFirstLoop();
        }
        // While a member is missing, the first table may be the last, and no leader be there to invite it.
        if (announcements > 0 || (context.self() == 1 && context.layout.version() == 1)) {
            announcements = Math.max(0, announcements - 1);
            context.layout.members().stream()
                    .filter(member -> member.getId() != context.self() && context.peers.heardAt(member.getId()) == 0)
                    .forEach(member -> announce(member.getAddress()));
        }
    }

    /** With no leader to announce them, its last committed orders would be missing from a table that a recovery rebuilds. */
    private void followOwnControlReplica() {
        Replica replica = replicas.find(Groups.CONTROL);
        if (isMember()
                && replica != null
                && replica.raft().leaderId() == 0
                && replica.machine() instanceof ControlGroup control) {
            control.changesSince(context.layout.version()).ifPresent(this::follow);
        }
    }

    /** Its data may have been set aside, and its {@code --join} lead nowhere. This loop then says where it belongs. */
    private void inviteFirstLoop() {
        int first = context.siblings.first();
        if (first != 0 && context.peers.heardAt(first) == 0) {
            send(Loops.process(started), tables.forNode(context.layout, context.layout.version(), 0));
            seeds.join(Loops.process(started), self(), 0);
        }
    }

    /** A node that gets no table now is invited to ask for it, so that the same few do not get it every time. */
    private void announce(String address) {
        if (!welcome(address, 0, 0)) {
            seeds.join(address, self(), 0);
        }
    }

    /** A node that stopped between its pledge and its welcome may have no {@code --join} to go by. */
    void inviteSilentMember() {
        List<Member> silent = context.layout.members().stream()
                .filter(member -> member.getState() == Member.State.DOWN)
                .toList();
        if (!silent.isEmpty()) {
            seeds.join(silent.get(context.random.nextInt(silent.size())).getAddress(), self(), 0);
        }
    }

    /**
     * Takes the messages that may come from outside the cluster, and ignores the others.
     *
     * @param admit gets a node that needs an id from the control group
     */
    void receive(Frame frame, PeerMessage message, Consumer<Member> admit) {
        // A later loop only follows the first, so it can't vouch for the first one's --join.
        welcomed |= isMember()
                && frame.getCluster() == context.generation()
                && (context.siblings.index() > 0 || !context.siblings.contains(frame.getFrom()));
        if (Seeds.isDismissal(message.getJoin())) {
            // The node that it is meant for has stopped by now, and a stranger's answer would alarm the sender.
            return;
        }
        if (message.hasWelcome()) {
            onWelcome(frame, message.getWelcome());
        } else if (message.hasPledgeRequest() || message.hasPledge()) {
            receivePledge(message);
        } else if (message.hasJoin() && isMember()) {
            answerJoin(message.getJoin(), message.getTablePage(), admit);
        } else if (message.hasJoin() && frame.getCluster() == 0 && Seeds.isGreeting(message.getJoin())) {
            // Shows a node that waits for `init` that its --join is not dead.
            context.outbox.send(message.getJoin().getAddress(), PeerMessage.getDefaultInstance());
        } else if (message.hasJoin() && frame.getCluster() != 0 && !Seeds.isGreeting(message.getJoin())) {
            onInvitation(frame.hasLineage() ? frame.getLineage().getCluster() : frame.getCluster(), message.getJoin());
        }
    }

    private void receivePledge(PeerMessage message) {
        if (message.hasPledge()) {
            founding.onAnswer(message.getPledge());
        } else {
            pledging.onRequest(message.getPledgeRequest());
        }
    }

    private void sendPledge(String address, PeerMessage.Builder message) {
        if (address.equals(started.getAddress())) {
            receivePledge(message.build());
        } else {
            context.outbox.send(address, message.build());
        }
    }

    /** Any frame that reaches a node in no cluster. */
    void notice(Frame frame) {
        if (frame.getPeerList().stream().anyMatch(message -> Seeds.isDismissal(message.getJoin()))) {
            return;
        }
        pledging.notice(frame);
        // Its own later loops keep greeting it, whatever has become of its seeds.
        if (frame.getPeerList().stream()
                .anyMatch(message -> Loops.index(message.getJoin().getAddress()) == 0)) {
            seeds.heardAnybody();
        }
    }

    /** Why {@code init} can't have a node that is in no cluster, for people. Empty if it can. */
    String objection() {
        return isMember() ? "" : pledging.objection();
    }

    /**
     * Call until it returns no address: those are the nodes that have yet to agree.
     *
     * @throws IllegalArgumentException with a message for the operator
     */
    List<String> init(AdminRequest.Init init) {
        if (isMember()) {
            if (init.getParameters().getCluster() != cluster()) {
                throw new IllegalArgumentException("this node is already in a cluster");
            }
            return List.of();
        }
        Table table = Genesis.table(init);
        Member listed = listed(table.getMembersList(), started.getAddress());
        if (listed == null || listed.getId() != 1) {
            throw new IllegalArgumentException("init must go to the first member, by its advertised address");
        }
        List<String> missing = founding.canvass(table);
        if (missing.isEmpty()) {
            enter(table, listed);
            foundingUnsynced = true;
            context.log.afterSync(() -> {
                foundingUnsynced = false;
                announcements = 25;
                asking.makeDue();
            });
        }
        return missing;
    }

    private long cluster() {
        return context.layout.parameters().getCluster();
    }

    /** That a cluster lists this address proves nothing: the address may have been another machine's. */
    private boolean mayJoin(long cluster) {
        return cluster != 0
                && (cluster == ownership.owner().getCluster()
                        || (cluster == seeds.cluster() && !pledging.isPledgedAgainst(cluster)));
    }

    private void onInvitation(long cluster, Member inviter) {
        if (mayJoin(cluster)) {
            seeds.join(inviter.getAddress(), self(), tables.wantedPage());
        } else if (!warnedOfInvitation && context.now() > Seeds.PATIENCE_MILLIS) {
            warnedOfInvitation = true;
            LOG.warn(
                    "The cluster of {} expects a node at this address, but --join does not lead there. If this node is"
                            + " meant to be in it, start it with --join {}",
                    inviter.getAddress(),
                    inviter.getAddress());
        }
    }

    private void answerJoin(Member joiner, int tablePage, Consumer<Member> admit) {
        if (joiner.getId() != 0) {
            send(joiner.getAddress(), tables.forNode(context.layout, context.layout.version(), 0));
        } else if (listed(context.layout.members(), joiner.getAddress()) != null) {
            welcome(joiner.getAddress(), 0, tablePage);
        } else {
            admit.accept(joiner);
        }
    }

    private void onWelcome(Frame frame, Table table) {
        long cluster = table.getParameters().getCluster();
        if (isMember()) {
            if (!welcomed && cluster != cluster()) {
                seeds.heardForeigner(frame.getFrom());
            }
        } else if (table.getSince() != 0) {
            seeds.heard(cluster);
        } else if (mayJoin(cluster)) {
            Table whole = tables.receive(table);
            Member listed = whole == null ? null : listed(whole.getMembersList(), started.getAddress());
            if (whole != null && listed != null && !mayBeReused(listed.getId(), whole, frame.getLineage())) {
                if (frame.hasLineage()) {
                    enterGeneration(frame.getLineage());
                }
                enter(whole, listed);
            }
        }
    }

    /** A node that has just entered a generation still has the table of an earlier one, with ids that only it gave out. */
    private static boolean mayBeReused(int id, Table table, Lineage lineage) {
        long generation = table.hasRecovery()
                ? Lineages.current(table.getRecovery().getLineage())
                : table.getParameters().getCluster();
        return Lineages.after(lineage, generation).stream().anyMatch(later -> id > later.getLastMember());
    }

    void enterGeneration(Lineage lineage) {
        context.setLineage(lineage);
        context.log.append(LogRecord.newBuilder().setLineage(lineage).build());
    }

    void greet(String address) {
        seeds.greet(address, self());
    }

    void dismiss(String address) {
        seeds.dismiss(address, self());
    }

    /** Takes a newer table, from the control group or from this node's own log. */
    void follow(Table table) {
        int revoked = context.layout.parameters().getRevokedCount();
        if (!context.layout.apply(table)) {
            return;
        }
        context.log.append(LogRecord.newBuilder().setTable(table).build());
        if (context.layout.parameters().getRevokedCount() != revoked && !context.log.isReplaying()) {
            unsyncedRevocations++;
            context.log.afterSync(() -> unsyncedRevocations--);
        }
        if (!isMember()) {
            context.identify(ownership.identify());
        }
        Member self = context.layout.member(context.self());
        if (self == null || self.getState() == Member.State.REMOVED) {
            throw new MisconfiguredException(Loops.name(context.self(), context.layout)
                    + " was removed from its cluster: use an empty data folder to rejoin");
        }
        if (table.getMembersCount() > 0) {
            requireAllLoops(self);
        }
        context.raiseSafePoint(context.layout.safePoint(), context.layout.deletionsFrom());
    }

    /** The others would wait for the missing ones for ever. */
    private void requireAllLoops(Member self) {
        int listed = Loops.of(self, context.layout).stream()
                .mapToInt(loop -> Loops.index(loop.getAddress()) + 1)
                .max()
                .orElse(1);
        if (listed > Loops.count(started)) {
            throw new MisconfiguredException(
                    ("the cluster knows the node at %s with %d loops: start it with --loops %d,"
                                    + " or remove it from the cluster and start it on an empty folder")
                            .formatted(Loops.process(self), listed, listed));
        }
    }

    /**
     * Joins with an empty disk. A group that has never reported starts here as {@code init} made it. Only the
     * folder that was pledged to the cluster can be sure that no earlier one held more of it.
     */
    private void enter(Table table, Member listed) {
        boolean firstDisk =
                ownership.owner().getCluster() == table.getParameters().getCluster();
        ownership.record(table.getParameters().getCluster(), listed.getId());
        welcomed = true;
        follow(table);
        for (int group = Groups.ORACLE; group < table.getParameters().getInitialBuckets(); group++) {
            Placement placement = context.layout.placement(group);
            ByteString state = initialState(group, table);
            if (placement != null
                    && state != null
                    && placement.getConfigIndex() == 0
                    && placement.getReplicasList().contains(context.self())) {
                LogPoint.Builder origin = LogPoint.newBuilder()
                        .setIndex(1)
                        .setConfigurationIndex(1)
                        .setConfiguration(Configuration.newBuilder().addAllVoters(placement.getReplicasList()));
                (firstDisk ? replicas.obtain(group) : replicas.encounter(group))
                        .install(Snapshot.newBuilder()
                                .setPoint(origin)
                                .setState(state)
                                .build());
                if (placement.getReplicas(0) == context.self()) {
                    replicas.obtain(group).raft().campaignSoon();
                } else if (firstDisk) {
                    // No disk has been timed yet, so a slow vote would look like none. A rival that won would hand
                    // over.
                    replicas.obtain(group).raft().campaignLater(FIRST_ELECTION_PERIODS);
                }
            }
        }
        IntStream.range(Groups.ORACLE, context.layout.bucketLimit())
                .filter(group -> context.layout.placement(group) != null
                        && context.layout.replicas(group).contains(context.self()))
                .forEach(replicas::encounter);
    }

    private static @Nullable ByteString initialState(int group, Table table) {
        return switch (group) {
            case Groups.CONTROL -> table.getVersion() == 1 ? table.toByteString() : null;
            case Groups.ORACLE -> ByteString.EMPTY;
            default ->
                BucketState.newBuilder()
                        .setLevel(Lh.bucketLevel(group, table.getParameters().getInitialBuckets()))
                        .build()
                        .toByteString();
        };
    }

    /** Returns whether there was room for it. */
    private boolean welcome(String address, long since, int page) {
        Table table = foundingUnsynced ? null : tables.offer(address, context.layout, since, page);
        if (table != null) {
            send(address, table);
        }
        return table != null;
    }

    private void send(String address, Table welcome) {
        context.outbox.send(
                address, PeerMessage.newBuilder().setWelcome(welcome).build());
    }

    static @Nullable Member listed(Collection<Member> members, String address) {
        return members.stream()
                .filter(member -> member.getAddress().equals(address) && member.getState() != Member.State.REMOVED)
                .findFirst()
                .orElse(null);
    }
}
