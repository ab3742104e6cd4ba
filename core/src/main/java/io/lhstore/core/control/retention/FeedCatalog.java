package io.lhstore.core.control.retention;

import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.FeedFilters;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.StandbyFeeds;
import io.lhstore.protocol.wire.FeedLease;
import io.lhstore.protocol.wire.FeedOrder;
import io.lhstore.protocol.wire.FeedPart;
import io.lhstore.protocol.wire.FeedReading;
import io.lhstore.protocol.wire.FeedState;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The feeds, with the changes that the table does not show yet. */
public final class FeedCatalog {
    /** Every delta of the table carries them all. */
    private static final int MOST = 32;
    /** Deletions are kept for so long behind the readers, so that the feed can go back for one that was paused. */
    private static final long WAY_BACK = Timestamps.ofMillis(TimeUnit.HOURS.toMillis(1));
    /** Timestamps may be a few seconds ahead of the time of day as a matter of course. */
    private static final long AHEAD_MILLIS = 10_000;
    /** Once the time of day has gone so much further than the time that has passed, or less far, it has jumped. */
    private static final long JUMP_MILLIS = 3000;

    private final Map<String, FeedState> feeds = new TreeMap<>();
    private final Map<String, FeedLeases> leases = new TreeMap<>();
    private final Map<String, OpenBatches> batches = new TreeMap<>();
    private final Map<String, RecentAcknowledgements> acknowledgements = new TreeMap<>();
    private final Layout layout;
    private final Holds holds;
    private final LongSupplier horizon;
    private final BooleanSupplier hasTables;

    /** When the tenure began, by the clocks that the feeds' times go by. 0 if that is not known. */
    private long origin;

    /** Since the tenure began. */
    private long reviewedAt;

    /** @param horizon below it, a restore or a recovery has replaced keys and left no record */
    public FeedCatalog(Layout layout, Holds holds, LongSupplier horizon, BooleanSupplier hasTables) {
        this.layout = layout;
        this.holds = holds;
        this.horizon = horizon;
        this.hasTables = hasTables;
        origin = layout.writtenMillis();
        layout.feeds().forEach(feed -> feeds.put(feed.getName(), feed));
        feeds.keySet().forEach(name -> leases.put(name, new FeedLeases(true)));
        feeds.values().stream()
                .filter(feed -> feed.getOpenSince() != 0)
                .forEach(feed -> batches.put(feed.getName(), OpenBatches.inherited(feed.getOpenSince())));
    }

    public List<FeedState> all() {
        return List.copyOf(feeds.values());
    }

    /**
     * Ends the feeds that are past their limits, or can't be served any more.
     *
     * @param wallMillis by most machines' clocks, or 0 if that is not known
     * @param passedMillis since the tenure began
     * @param squeezed many disks are nearly full
     */
    public void review(long wallMillis, long passedMillis, BooleanSupplier squeezed) {
        reviewedAt = passedMillis;
        leases.entrySet()
                .removeIf(of -> !feeds.containsKey(of.getKey()) && of.getValue().isIdle(passedMillis));
        acknowledgements.keySet().retainAll(feeds.keySet());
        batches.keySet().retainAll(feeds.keySet());
        batches.keySet().forEach(this::deliverLostBatches);
        batches.keySet().forEach(this::recordOpenBatches);
        long jump = wallMillis - passedMillis - origin;
        if (wallMillis != 0 && Math.abs(jump) > JUMP_MILLIS) {
            feeds.replaceAll((_, feed) -> origin == 0 ? feed : moved(feed, jump));
            origin += jump;
        }
        feeds.replaceAll((_, feed) -> FeedStates.isLive(feed) ? reviewed(feed, wallMillis, squeezed) : feed);
    }

    /** Whether that has changed the feed. A batch may begin only once the table has a bound that covers it. */
    public boolean recordOpenBatches(String name) {
        FeedState feed = feeds.get(name);
        OpenBatches open = batches.get(name);
        if (feed == null || open == null || !recordsBatches()) {
            return false;
        }
        long bound = open.bound(feed.getOpenSince(), reviewedAt);
        if (bound == feed.getOpenSince()) {
            return false;
        }
        feeds.put(name, feed.toBuilder().setOpenSince(bound).build());
        return true;
    }

    private boolean recordsBatches() {
        return layout.featureLevel() >= FeedStates.OPEN_BATCHES_LEVEL;
    }

    /** Acknowledges each as unfinished, as its reader should have. */
    private void deliverLostBatches(String name) {
        OpenBatches open = batches.get(name);
        for (FeedPart lost : open == null ? List.<FeedPart>of() : open.takeDue(reviewedAt)) {
            FeedState feed = feeds.get(name);
            if (feed == null || !FeedStates.isLive(feed)) {
                return;
            }
            long since = Math.max(lost.getTimestamp(), Math.max(feed.getKeptFrom(), feed.getCreated()));
            FeedOrder.Builder order = FeedOrder.newBuilder().setGeneration(feed.getGeneration());
            order.getReadingBuilder().setReader(FeedStates.NO_CLIENT).setUnfinished(true);
            FeedPart.Builder rows =
                    order.getAcknowledgeBuilder().mergeFrom(lost).setTimestamp(since);
            if (feed.getPartsCount() + 2 > FeedParts.MOST) {
                // There is no room for new bounds.
                rows.setFirst(Range.ALL.first()).setLast(Range.ALL.last());
            }
            var _ = acknowledge(feed, order.build(), _ -> 0);
        }
    }

    /** Only time in which a reader could have gone on counts against a feed, so its times jump with the clocks. */
    private static FeedState moved(FeedState feed, long jump) {
        return feed.toBuilder()
                .setKeptMillis(feed.getKeptMillis() + jump)
                .setSqueezedMillis(feed.getSqueezedMillis() == 0 ? 0 : feed.getSqueezedMillis() + jump)
                .build();
    }

    /** Why no table may be created now, or null. Such a standby would leave it out, and still look whole. */
    public @Nullable String objectionToTables() {
        return feeds.values().stream()
                .filter(feed -> FeedStates.isLive(feed) && leavesOutTables(feed.getName(), feed.getCopiesTables()))
                .findFirst()
                .map(feed -> "a standby of an earlier release would not copy the table. Upgrade it and let it catch up,"
                        + " or if it is no standby any more, run `lhstore feed drop " + feed.getName() + "`")
                .orElse(null);
    }

    private static boolean leavesOutTables(String feed, boolean copiesTables) {
        return StandbyFeeds.includes(feed) && !copiesTables;
    }

    public void dropIf(Predicate<String> unwanted) {
        feeds.keySet().removeIf(unwanted);
    }

    private FeedState reviewed(FeedState feed, long wallMillis, BooleanSupplier squeezed) {
        if (feed.getGeneration() != generation()) {
            return ended(feed, "the cluster was recovered");
        } else if (feed.getKeptFrom() < horizon.getAsLong()) {
            return ended(feed, "keys were restored");
        } else if (wallMillis == 0) {
            return feed;
        }
        FeedState.Builder timed = feed.toBuilder();
        if (feed.getKeptMillis() > wallMillis + AHEAD_MILLIS) {
            timed.setKeptMillis(wallMillis);
        }
        if (!squeezed.getAsBoolean()) {
            timed.clearSqueezedMillis();
        } else if (feed.getSqueezedMillis() == 0) {
            timed.setSqueezedMillis(wallMillis);
        }
        FeedState next = timed.build();
        if (wallMillis - next.getKeptMillis() >= next.getLimitMillis()) {
            return ended(next, "it fell further behind than its limit");
        }
        return wallMillis < FeedStates.endMillis(next)
                ? next
                : ended(next, "it was behind while the disks were nearly full");
    }

    private long generation() {
        long recovery = RecoveryPlans.id(layout.recovery());
        return recovery != 0 ? recovery : layout.parameters().getCluster();
    }

    private static FeedState ended(FeedState feed, String why) {
        return feed.toBuilder().setEnded(why).clearParts().build();
    }

    /**
     * The time from which a reader at that timestamp is behind. The timestamp's own is too late if it was ahead.
     *
     * @param passedMillis as for {@link #review}
     * @param leastAge of a timestamp, or 0 if nothing is known
     */
    public LongUnaryOperator dates(long passedMillis, LongUnaryOperator leastAge) {
        return timestamp -> {
            long age = origin == 0 ? 0 : leastAge.applyAsLong(timestamp);
            return Math.min(Timestamps.millis(timestamp), age == 0 ? Long.MAX_VALUE : origin + passedMillis - age);
        };
    }

    /** Carries out an order that changes a feed. The answer holds once the next change of the table is durable. */
    public Response.Builder grant(FeedOrder order, LongUnaryOperator dates) {
        // So a reader that closes a lost batch and then acknowledges it does not have to wait for a review.
        deliverLostBatches(order.getName());
        FeedState feed = feeds.get(order.getName());
        if (order.hasDrop()) {
            feeds.remove(order.getName());
            batches.remove(order.getName());
            return Response.newBuilder();
        } else if (order.hasCreate()) {
            return feed == null
                    ? create(order, dates)
                    : refusal("there is a feed named " + order.getName() + " already");
        }
        return ifLive(feed, order, live -> acknowledge(live, order, dates));
    }

    /** Answers a question from what is durable. */
    public Response.Builder answer(FeedOrder order) {
        Response.Builder answer = Response.newBuilder();
        if (!order.hasRead()) {
            layout.feeds().forEach(feed -> answer.addFeeds(feed.toBuilder().clearParts()));
            return answer;
        }
        FeedState named = layout.feeds().stream()
                .filter(feed -> feed.getName().equals(order.getName()))
                .findFirst()
                .orElse(null);
        return ifLive(named, order, feed -> read(feed, order));
    }

    private Response.Builder read(FeedState feed, FeedOrder order) {
        List<FeedPart> parts = partsOf(feed, order.getRead());
        FeedState.Builder state = feed.toBuilder().clearParts().addAllParts(parts);
        FeedReading reading = readingOf(order);
        if (reading.getStep() != FeedReading.Step.NONE) {
            if (isOfAnother(order, feed) && reading.getStep() != FeedReading.Step.CLOSE) {
                return replaced(feed);
            }
            Range rows = FeedParts.range(order.getRead());
            FeedLease.Standing standing = leases.computeIfAbsent(feed.getName(), _ -> new FeedLeases(false))
                    .serve(reading, rows, parts, reviewedAt);
            if (standing == FeedLease.Standing.REFUSED && reading.getStep() == FeedReading.Step.OPEN) {
                return refusal("another reader may have this part of the feed " + feed.getName()
                                + ". It is free once that closes its batch, or has been silent for "
                                + FeedStates.LEASE_MILLIS / 1000 + " s")
                        .setCode(Response.Code.RETRY);
            }
            long earliest = Math.max(Math.max(FeedParts.oldest(parts), feed.getKeptFrom()), layout.fence());
            batches.computeIfAbsent(feed.getName(), _ -> new OpenBatches())
                    .hear(reading, rows, standing, earliest, reviewedAt);
            state.getLeaseBuilder().setStanding(standing);
        }
        return Response.newBuilder().addFeeds(state);
    }

    private boolean knowsReaders() {
        return layout.featureLevel() >= FeedStates.READERS_LEVEL;
    }

    private FeedReading readingOf(FeedOrder order) {
        return knowsReaders() ? order.getReading() : FeedReading.getDefaultInstance();
    }

    private static boolean isOfAnother(FeedOrder order, FeedState feed) {
        return order.hasCreated() && order.getCreated() != feed.getCreated();
    }

    private Response.Builder ifLive(
            @Nullable FeedState feed, FeedOrder order, Function<FeedState, Response.Builder> serve) {
        if (feed == null) {
            return missing(order);
        }
        // A rebuilt control group has no parts, and must not serve the feed until its first review.
        String ended = (FeedStates.isLive(feed) ? reviewed(feed, 0, () -> false) : feed).getEnded();
        return ended.isEmpty()
                ? serve.apply(feed)
                : tooOld("the feed " + feed.getName() + " is too old: " + ended
                        + ". Drop it, create it again from 0, and start with an empty copy");
    }

    private Response.Builder create(FeedOrder order, LongUnaryOperator dates) {
        FeedOrder.Create create = order.getCreate();
        long kept = Math.min(holds.oldestToHold(true), FeedStates.keptFrom(feeds.values()));
        long oldest = Math.max(kept, horizon.getAsLong());
        if (order.getGeneration() != generation()) {
            return refusal("the cursor is too old for a feed: it is from another cluster, or a recovery lies between");
        } else if (create.getTimestamp() < oldest) {
            return refusal("timestamp " + create.getTimestamp() + " is too old for a feed: changes are kept from "
                    + oldest + " on");
        } else if (leavesOutTables(order.getName(), order.getCopiesTables()) && hasTables.getAsBoolean()) {
            return refusal("there are tables, which a standby of an earlier release would not copy: upgrade it first");
        } else if (feeds.size() >= MOST) {
            return refusal("there are " + MOST + " feeds already");
        }
        FeedPart.Builder whole = FeedPart.newBuilder()
                .setLast(Range.ALL.last())
                .setTimestamp(create.getFromEmpty() ? 0 : create.getTimestamp());
        feeds.put(
                order.getName(),
                FeedState.newBuilder()
                        .setName(order.getName())
                        .setGeneration(order.getGeneration())
                        .setCreated(create.getNow())
                        .setCopiesTables(order.getCopiesTables())
                        .setKeptFrom(create.getTimestamp())
                        .setKeptMillis(dates.applyAsLong(create.getTimestamp()))
                        .setLimitMillis(create.getLimitMillis())
                        .addParts(whole)
                        .build());
        return Response.newBuilder();
    }

    private Response.Builder acknowledge(FeedState feed, FeedOrder order, LongUnaryOperator dates) {
        boolean skips = order.getSkips() && layout.featureLevel() >= FeatureLevel.FEED_SKIPS;
        FeedReading reading = readingOf(order);
        boolean isLost = reading.getReader() == FeedStates.NO_CLIENT && recordsBatches();
        FeedPart done = order.getAcknowledge().toBuilder()
                .setSkipped(skips ? order.getAcknowledge().getTimestamp() : 0)
                .setLostSince(isLost ? order.getAcknowledge().getTimestamp() : 0)
                .build();
        long number = knowsReaders() ? FeedStates.lastAcknowledgement(feed.getPartsList()) + 1 : 0;
        boolean overlaps = partsOf(feed, done).stream().anyMatch(part -> FeedParts.overlaps(part, reading));
        var recent = acknowledgements.computeIfAbsent(feed.getName(), _ -> new RecentAcknowledgements());
        long agreed = overlaps && !reading.getUnfinished() ? recent.earliestOfOthers(number, reading, done) : 0;
        List<FeedPart> parts = FeedParts.advanced(feed.getPartsList(), done, reading, number, agreed);
        long behind = FeedParts.oldest(partsOf(feed, done));
        if (order.getGeneration() != feed.getGeneration()) {
            return tooOld("the cursor is too old: it is from another cluster, or from before a recovery");
        } else if (behind >= done.getTimestamp() && !overlaps && !reading.getUnfinished()) {
            return Response.newBuilder();
        } else if (behind < order.getSince() || done.getTimestamp() < feed.getCreated() || isOfAnother(order, feed)) {
            return replaced(feed);
        } else if (done.getTimestamp() < feed.getKeptFrom()) {
            return !overlaps
                    ? replaced(feed)
                    : tooOld("these changes are too old: another reader of the feed " + feed.getName()
                            + " has long passed them. If you applied them after that, your copy may have older values:"
                            + " drop the feed, create it again from 0, and start with an empty copy");
        } else if (!reading.getUnfinished() && !FeedFilters.cover(order.getFiltersList(), feed.getFiltersList())) {
            return refusal(FeedFilters.refusal(feed.getName()));
        } else if (parts.size() > FeedParts.MOST) {
            return refusal(
                    "the feed " + feed.getName() + " has " + FeedParts.MOST + " parts already: read it in fewer");
        }
        recent.add(number, reading, done);
        FeedState.Builder next = feed.toBuilder().clearParts().addAllParts(parts);
        next.setOverlaps(feed.getOverlaps() + (overlaps ? 1 : 0));
        next.setCopiesTables(feed.getCopiesTables() || order.getCopiesTables());
        if (order.getHasRevocations()) {
            next.setRevocationsUntil(done.getTimestamp());
        }
        if (feed.getFiltersCount() == 0 && !reading.getUnfinished()) {
            next.addAllFilters(order.getFiltersList());
        }
        long oldest = FeedParts.oldest(parts);
        if (oldest > FeedParts.oldest(feed.getPartsList())) {
            long wayBack = reading.getReader() != 0 || hasReaders(feed) ? WAY_BACK : 0;
            next.setKeptFrom(Math.max(feed.getKeptFrom(), oldest - wayBack))
                    .setKeptMillis(Math.max(feed.getKeptMillis(), dates.applyAsLong(oldest)));
        }
        feeds.put(feed.getName(), next.build());
        return Response.newBuilder();
    }

    /** A standby's or a backup's feed has none that could come late. */
    private boolean hasReaders(FeedState feed) {
        FeedLeases leased = leases.get(feed.getName());
        return (leased != null && leased.isHeld(reviewedAt))
                || feed.getPartsList().stream().anyMatch(part -> part.getReader() != 0);
    }

    private static Response.Builder replaced(FeedState feed) {
        return refusal("these changes were read before the feed " + feed.getName() + " was created: read it again");
    }

    private static List<FeedPart> partsOf(FeedState feed, FeedPart bounds) {
        return FeedParts.within(feed.getPartsList(), bounds.getFirst(), bounds.getLast());
    }

    private static Response.Builder missing(FeedOrder order) {
        return refusal("there is no feed named " + order.getName());
    }

    private static Response.Builder refusal(String why) {
        return Response.newBuilder().setCode(Response.Code.INVALID).setDetail(why);
    }

    private static Response.Builder tooOld(String why) {
        return refusal(why).setCode(Response.Code.TOO_OLD);
    }
}
