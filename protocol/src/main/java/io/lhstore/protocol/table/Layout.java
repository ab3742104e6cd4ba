package io.lhstore.protocol.table;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.FeedState;
import io.lhstore.protocol.wire.Listing;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RetiredJob;
import io.lhstore.protocol.wire.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A copy of the placement table, kept current with deltas. Version 0 is empty. Not thread-safe. */
public final class Layout {
    /** So many jobs are remembered after they have left the table. It is part of the log's format. */
    public static final int MOST_RETIRED = 1024;

    /** Followers of the table are mostly one or two versions behind, and ask for the same few deltas. */
    private static final int CACHED_DELTAS = 8;

    /** So many placements fit in a frame unpacked, for a reader that knows neither pages nor packing. */
    private static final int MOST_PLAIN = 1_000_002;
    /** Packing is not worth it for fewer. */
    private static final int FEW = 1024;

    /** Every delta has a list of up to so many revoked certificates. */
    public static final int FEW_REVOKED = 256;

    private Table header = Table.newBuilder().setBuckets(1).build();
    private final NavigableMap<Integer, Member> members = new TreeMap<>();

    /** The same. A node looks up several for each frame. */
    private final Map<Integer, Member> byId = new HashMap<>();

    /** What {@link Loops#nodeOf} has found since the last change of a member. Each refusal names its node. */
    final Map<Integer, Integer> firstLoops = new ConcurrentHashMap<>();

    /** By id: a version no older than the member's last change. */
    private long[] memberVersions = new long[0];

    private long membersVersion;

    /** Apart from the header, since it is too large for every delta. */
    private RecoveryPlan recovery = RecoveryPlan.getDefaultInstance();

    private long recoveryVersion;

    /** A version no older than the last change of the revoked certificates. */
    private long revokedVersion;

    /** By number, and so by version. */
    private final List<Listing> listings = new ArrayList<>();

    /** By version, and without a gap: a deletion must never be known without a later rewind of it. */
    private final List<RetiredJob> retired = new ArrayList<>();

    private Placements placements = new Placements(1);
    private Excused excused = Excused.NONE;
    private Catalog catalog = Catalog.EMPTY;
    private final Map<Long, Table> deltas = new HashMap<>();

    /** Returns false, and changes nothing, if the table is not newer or starts after this version. */
    public boolean apply(Table table) {
        if (table.getVersion() <= version() || table.getSince() > version()) {
            return false;
        }
        // The first change from a rebuilt control group lists everything. What else the lost one added never was.
        if (version() == 0 || Generations.isReplaced(version(), table.getVersion())) {
            members.clear();
            byId.clear();
            listings.clear();
            retired.clear();
            memberVersions = new long[0];
            revokedVersion = table.getVersion();
            placements = new Placements(table.getParameters().getReplicas());
        }
        table.getRetiredList().stream()
                .filter(job -> job.getVersion() > version())
                .forEach(retired::add);
        retired.subList(0, Math.max(0, retired.size() - MOST_RETIRED)).clear();
        Parameters parameters = completed(table.getParameters(), parameters());
        // Within a generation the list only grows, so it can't have differed in a version between.
        if (parameters.getRevokedCount() != parameters().getRevokedCount()) {
            revokedVersion = table.getVersion();
        }
        header = table.toBuilder()
                .setParameters(parameters)
                .clearSince()
                .clearMembers()
                .clearRecovery()
                .clearListings()
                .clearRetired()
                .clearPlacements()
                .clearPackedPlacements()
                .build();
        excused = table.getExcusal().equals(excused.excusal()) ? excused : new Excused(table.getExcusal());
        catalog = table.getTables().equals(catalog.set()) ? catalog : new Catalog(table.getTables());
        deltas.clear();
        if (table.hasRecovery()) {
            recovery = table.getRecovery();
            recoveryVersion = table.getVersion();
        }
        for (Listing listing : table.getListingsList()) {
            if (listing.getNumber() == listings.size()) {
                listings.add(listing);
            }
        }
        for (Member member : table.getMembersList()) {
            members.put(member.getId(), member);
            byId.put(member.getId(), member);
            firstLoops.clear();
            if (memberVersions.length <= member.getId()) {
                memberVersions = Arrays.copyOf(memberVersions, member.getId() * 3 / 2 + 1);
            }
            // Even if it looks unchanged: it may have differed in a version that this copy skips and another holds.
            memberVersions[member.getId()] = table.getVersion();
            membersVersion = table.getVersion();
        }
        table.getPlacementsList().forEach(placements::put);
        table.getPackedPlacementsList().forEach(placements::putPacked);
        return true;
    }

    /** A delta's parameters, with what it has left out of the earlier ones. */
    public static Parameters completed(Parameters ofDelta, Parameters earlier) {
        return ofDelta.getSameRevoked()
                ? ofDelta.toBuilder()
                        .clearSameRevoked()
                        .addAllRevoked(earlier.getRevokedList())
                        .build()
                : ofDelta;
    }

    /** These or the next parameters, as a delta from that version has them. A version beyond this one asks for the header alone. */
    public Parameters abridged(Parameters whole, long since) {
        boolean isKnown = since >= revokedVersion
                && since <= version()
                && whole.getRevokedCount() == parameters().getRevokedCount();
        return isKnown && whole.getRevokedCount() > FEW_REVOKED && featureLevel() >= FeatureLevel.MANY_REVOKED
                ? whole.toBuilder().clearRevoked().setSameRevoked(true).build()
                : whole;
    }

    /** What a copy at that version lacks, unpacked, however much that is. */
    public Table since(long version) {
        return delta(version, 0, Integer.MAX_VALUE, Integer.MAX_VALUE)
                .addAllListings(listings.subList(firstListingAfter(version), listings.size()))
                .addAllRetired(retiredAfter(version))
                .build();
    }

    /** As much of that as one frame can hold. A client finds the other buckets by way of their ancestors. */
    public Table frameSince(long version) {
        return delta(version, 0, MOST_PLAIN, MOST_PLAIN).clearNextPage().build();
    }

    /** One page of what a copy at that version lacks, for {@link TablePages}, with at most so many placements. */
    public Table page(long version, int page, int most) {
        if (page >= TablePages.LISTINGS) {
            return listingPage(version, page);
        }
        Function<Long, Table> make = since -> {
            Table.Builder delta = delta(since, Math.max(0, page), Math.min(FEW, most / 2), most);
            delta.getJobsBuilderList().forEach(job -> job.getProgressBuilder().clearCheckpoint());
            delta.getFeedsBuilderList().forEach(FeedState.Builder::clearParts);
            return delta.build();
        };
        return isShared(version, page) ? deltas.computeIfAbsent(version, make) : make.apply(version);
    }

    /** As {@link #page}, with what only nodes keep: the first has the retired jobs, and the last leads on to the listings. */
    public Table pageForNode(long version, int page, int most) {
        Table table = page(version, page, most);
        List<RetiredJob> jobs = page == 0 ? retiredAfter(version) : List.of();
        if (!jobs.isEmpty()) {
            table = table.toBuilder().addAllRetired(jobs).build();
        }
        int listing = firstListingAfter(version);
        return page < TablePages.LISTINGS && table.getNextPage() == 0 && listing < listings.size()
                ? table.toBuilder().setNextPage(TablePages.LISTINGS + listing).build()
                : table;
    }

    private Table listingPage(long version, int page) {
        int number = page - TablePages.LISTINGS;
        Table.Builder table = header.toBuilder()
                .clearJobs()
                .clearFeeds()
                .setSince(version)
                .setPage(page)
                .setParameters(abridged(parameters(), version()));
        if (number < listings.size()) {
            table.addListings(listings.get(number));
        }
        return table.setNextPage(number + 1 < listings.size() ? page + 1 : 0).build();
    }

    private int firstListingAfter(long version) {
        return firstAfter(version, listings, Listing::getVersion);
    }

    private List<RetiredJob> retiredAfter(long version) {
        return retired.subList(firstAfter(version, retired, RetiredJob::getVersion), retired.size());
    }

    private static <T> int firstAfter(long version, List<T> entries, ToLongFunction<T> versionOf) {
        int first = entries.size();
        while (first > 0 && versionOf.applyAsLong(entries.get(first - 1)) > version) {
            first--;
        }
        return first;
    }

    /** Whether that page is made only once, for all who ask. */
    public boolean isShared(long version, int page) {
        return page == 0 && version > 0 && version <= version() && version() - version <= CACHED_DELTAS;
    }

    /** All of it, packed. */
    public Table whole() {
        return delta(0, 0, 0, Integer.MAX_VALUE)
                .addAllListings(listings)
                .addAllRetired(retired)
                .build();
    }

    private Table.Builder delta(long version, int page, int plain, int most) {
        Table.Builder delta = header.toBuilder()
                .setSince(version)
                .setPage(page)
                .setParameters(abridged(parameters(), page == 0 ? version : version()));
        for (int id = 0; page == 0 && id < memberVersions.length; id++) {
            if (memberVersions[id] > version) {
                delta.addMembers(members.get(id));
            }
        }
        if (page == 0 && recoveryVersion > version) {
            delta.setRecovery(recovery);
        }
        return delta.setNextPage(placements.addNewerThan(version, page, plain, most, delta));
    }

    /** Whether the group is on that node, or on its way there. */
    public static boolean names(Placement placement, int node) {
        return placement.getReplicasList().contains(node)
                || placement.getTargetList().contains(node);
    }

    public long version() {
        return header.getVersion();
    }

    /** An order that this version lacks was acknowledged after this Unix time. 0 if none is known. */
    public long writtenMillis() {
        return header.getWrittenMillis();
    }

    public int buckets() {
        return header.getBuckets();
    }

    /** Above the number of every bucket that has a placement, those beyond the image included. */
    public int bucketLimit() {
        return Math.max(0, placements.groupLimit());
    }

    /** What may be used. See {@link FeatureLevel}. */
    public int featureLevel() {
        return Math.max(FeatureLevel.OLDEST, recordedLevel());
    }

    /** It is below {@link FeatureLevel#OLDEST} in an older cluster's table, until a current control leader changes that. */
    public int recordedLevel() {
        return header.getFeatureLevel();
    }

    public Table.RestoreMark restoreMark() {
        return header.getRestoreMark();
    }

    public ObserverSet observers() {
        return header.getObservers();
    }

    public Catalog catalog() {
        return catalog;
    }

    public Excused excused() {
        return excused;
    }

    public long fence() {
        return header.getFence();
    }

    public long safePoint() {
        return header.getSafePoint();
    }

    /** The records of deletions stay from here on, which is the safe point unless a hold, a feed or a doubt is older. */
    public long deletionsFrom() {
        long kept = Math.min(safePoint(), FeedStates.keptFrom(feeds()));
        kept = Math.min(kept, Doubts.deletionsFrom(recovery()));
        return holds().isEmpty() ? kept : Math.min(kept, holds().get(0).getTimestamp());
    }

    /** By name. Only the control group's copy has their parts. */
    public List<FeedState> feeds() {
        return header.getFeedsList();
    }

    /** The oldest first. */
    public List<NamedHold> holds() {
        return header.getHoldsList();
    }

    /** In the order in which they began or, if they have, ended. */
    public List<ClusterJob> jobs() {
        return header.getJobsList();
    }

    /** See {@link RecoveryPlans}. */
    public RecoveryPlan recovery() {
        return recovery;
    }

    /** See {@link StrandedList}. A client's copy has none. */
    public List<Listing> listings() {
        return Collections.unmodifiableList(listings);
    }

    public Parameters parameters() {
        return header.getParameters();
    }

    /** How many replicas each bucket should have. */
    public int replicaCount() {
        return replicaCount(parameters());
    }

    public static int replicaCount(Parameters parameters) {
        return parameters.getWantedReplicas() != 0 ? parameters.getWantedReplicas() : parameters.getReplicas();
    }

    /**
     * Whether a group has only one or two voters, and may have got more since this table. One of them can add a voter
     * without the other, so one old disk could make them a quorum again. Repair adds to those that a recovery leaves, and
     * an operator may raise the number of replicas wherever there are nodes for a control group of three.
     */
    public boolean areTooFew(int group, int voters) {
        // A step from one replica to two promises nothing more of old disks, so it must not cost an unaided restart.
        int due = group == Groups.CONTROL && replicaCount() < 3
                ? Math.min(replicaCount(), parameters().getReplicas())
                : replicaCount();
        return voters < 3
                && (voters < due
                        || (Groups.isBucket(group) && replicas(Groups.CONTROL).size() >= 3));
    }

    /** In the order of their ids, removed ones included. */
    public Collection<Member> members() {
        return Collections.unmodifiableCollection(members.values());
    }

    /** Changes whenever a member does. */
    public long membersVersion() {
        return membersVersion;
    }

    public @Nullable Member member(int id) {
        return byId.get(id);
    }

    public @Nullable Placement placement(int group) {
        return placements.contains(group) ? placements.get(group) : null;
    }

    /** The group's replicas, the preferred leader first; for an unknown bucket, its nearest ancestor's. */
    public List<Integer> replicas(int group) {
        if (placements.contains(group)) {
            return placements.replicas(group);
        }
        return group > 0 ? replicas(Lh.parent(group)) : List.of();
    }

    /** How many buckets have a replica on that node. */
    public int bucketsOn(int node) {
        return placements.bucketsOn(node);
    }

    /** The bucket that owns the hash, counting finished splits beyond the advertised image. */
    public int owner(long hash) {
        int deeper = Lh.h(Lh.level(buckets()) + 1, hash);
        return placements.contains(deeper) ? deeper : Lh.address(hash, buckets());
    }
}
