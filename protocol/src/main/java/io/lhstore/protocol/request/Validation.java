package io.lhstore.protocol.request;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.LoadPage;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.RequestOrBuilder;
import io.lhstore.protocol.wire.TableOrder;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The checks of each {@link Operation}. Each says what is wrong with a request, or returns null. */
public final class Validation {

    static final String MALFORMED_KEY =
            "the key is malformed, or its row or column is over " + Limits.ROW_BYTES + " bytes";

    private Validation() {}

    static @Nullable String none(RequestOrBuilder request) {
        return null;
    }

    static @Nullable String keyed(RequestOrBuilder request) {
        return Keys.isValid(request.getKey()) ? header(request) : MALFORMED_KEY;
    }

    static @Nullable String scan(RequestOrBuilder request) {
        String problem = ScanFilters.problem(ScanFilters.scanOf(request).getFilter());
        if (problem != null) {
            return problem;
        }
        return request.getKey().size() >= Keys.POSITION_BYTES ? header(request) : MALFORMED_KEY;
    }

    static @Nullable String listSpan(RequestOrBuilder request) {
        Request.Scan scan = request.getScan();
        return isSpan(request.getKey(), scan.getEnd())
                        && RowSpan.isBound(scan.getPrefix())
                        && request.getKey().startsWith(RowSpan.rowOf(scan.getPrefix()))
                        && !scan.hasFilter()
                ? header(request)
                : "an end or a direction is for the columns of one row";
    }

    static @Nullable String recheck(RequestOrBuilder request) {
        Request.Recheck recheck = request.getRecheck();
        if (recheck.getStart() <= 0 || recheck.getStart() >= request.getTimestamp()) {
            return "the commit timestamp must be above the start";
        } else if (!recheck.hasEnd()) {
            return keyed(request);
        }
        return isSpan(request.getKey(), recheck.getEnd()) ? header(request) : MALFORMED_KEY;
    }

    private static boolean isSpan(ByteString from, ByteString end) {
        return RowSpan.isBound(from)
                && (end.isEmpty() || (end.startsWith(RowSpan.rowOf(from)) && RowSpan.isBound(end)));
    }

    static @Nullable String changes(RequestOrBuilder request) {
        long since = request.getChanges().getSince();
        return since >= 0 && since <= request.getTimestamp()
                ? scan(request)
                : "changes are read from an earlier snapshot to a later one";
    }

    static @Nullable String prewrite(RequestOrBuilder request) {
        if (!Keys.isValid(request.getPrewrite().getPrimary())) {
            return "the primary key is malformed";
        }
        if (request.getPrewrite().hasValue() && request.getKey().equals(ReservedRows.RESTORE_MARK)) {
            return "this command is too old to restore into this cluster: use that of the nodes' release";
        }
        if (request.getPrewrite().getFootprint().size() > Footprints.MOST_BYTES) {
            return "the footprint is over " + Footprints.MOST_BYTES + " bytes";
        }
        if (request.getPrewrite().getValue().size() > Limits.STORED_VALUE_BYTES) {
            return "the value is over " + Limits.VALUE_BYTES + " bytes";
        }
        return keyed(request);
    }

    static @Nullable String askRoom(RequestOrBuilder request) {
        int bytes = request.getAskRoom().getBytes();
        return bytes >= Limits.LARGE_VALUE_BYTES && bytes <= Limits.STORED_VALUE_BYTES
                ? keyed(request)
                : "room is for one large value";
    }

    static @Nullable String commit(RequestOrBuilder request) {
        long commit = request.getCommit().getCommit();
        return Timestamps.isValid(commit) && commit > request.getTimestamp()
                ? keyed(request)
                : "the commit timestamp must be above the start";
    }

    static @Nullable String timestamps(RequestOrBuilder request) {
        return Integer.compareUnsigned(request.getTimestamps().getCount(), Limits.TIMESTAMP_BATCH) > 0
                ? "at most " + Limits.TIMESTAMP_BATCH + " timestamps in one request"
                : null;
    }

    static @Nullable String tellTime(RequestOrBuilder request) {
        Request.TellTime asked = request.getTellTime();
        if (asked.getSurely()) {
            return asked.getAgoMillis() > 0 ? null : "not an age";
        }
        return asked.getAges()
                        || asked.getAt() > 0
                        || asked.getAgoMillis() > 0
                        || Timestamps.isValid(asked.getTimestamp())
                ? null
                : "not a time after 1970, an age or a timestamp";
    }

    static @Nullable String fetchTable(RequestOrBuilder request) {
        return request.getFetchTable().getSince() < 0 || request.getFetchTable().getPage() < 0
                ? "the table's version or page is out of range"
                : null;
    }

    static @Nullable String advanceOracle(RequestOrBuilder request) {
        return leavesRoom(request.getAdmin().getAdvanceOracle()) ? null : "not a timestamp";
    }

    static @Nullable String configure(RequestOrBuilder request) {
        AdminRequest.Configure change = request.getAdmin().getConfigure();
        if (change.hasBucketBytes() && change.getBucketBytes() < Limits.LEAST_BUCKET_BYTES) {
            return "the bucket size must be at least " + (Limits.LEAST_BUCKET_BYTES >> 10) + "KiB";
        }
        return isTime(change.getRetentionMillis()) && isTime(change.getMaintenanceMillis())
                ? LiveChanges.problem(change)
                : "a time must be from 0 to ten years";
    }

    private static boolean isTime(long millis) {
        return millis >= 0 && millis <= Duration.ofDays(3653).toMillis();
    }

    static @Nullable String recover(RequestOrBuilder request) {
        return RecoveryPlans.problem(request.getAdmin().getRecover());
    }

    static @Nullable String rebuildControl(RequestOrBuilder request) {
        return RecoveryPlans.problem(request.getAdmin().getRebuildControl());
    }

    static String fromNodesOnly(RequestOrBuilder request) {
        return "only nodes send this";
    }

    static @Nullable String askBacklog(RequestOrBuilder request) {
        if (request.getAskBacklog().getList()) {
            return request.getAskBacklog().getPaged()
                    ? scan(request)
                    : "this client is too old to list notifications: upgrade it";
        }
        return request.getKey().size() >= Keys.POSITION_BYTES && isRouted(request) ? null : MALFORMED_KEY;
    }

    static @Nullable String defineObserver(RequestOrBuilder request) {
        ObserverDefinition observer = request.getAdmin().getDefineObserver();
        return observer.getColumnPrefix().size() > Limits.OBSERVED_PREFIX_BYTES
                ? "the prefix is over " + Limits.OBSERVED_PREFIX_BYTES + " bytes"
                : observerName(observer.getName());
    }

    static @Nullable String enlist(RequestOrBuilder request) {
        return observerName(Parked.origin(request.getEnlist().getObserver()));
    }

    static @Nullable String takeWork(RequestOrBuilder request) {
        return request.getTakeWork().getLimit() < 0
                ? "the limit is out of range"
                : observerName(Parked.origin(request.getTakeWork().getObserver()));
    }

    private static @Nullable String observerName(String name) {
        return Notices.isName(name) ? null : "not an observer's name";
    }

    private static boolean isRouted(RequestOrBuilder request) {
        return request.getBucket() >= 0 && request.getForwards() >= 0;
    }

    public static @Nullable String load(RequestOrBuilder request) {
        LoadPage page = new LoadPage(request.getLoad().getPage());
        try {
            if (!page.next() || !page.key().equals(request.getKey())) {
                return "a load starts with the key of its request";
            }
            ByteString previous = ByteString.EMPTY;
            do {
                if (!Keys.isValid(page.key()) || Keys.ORDER.compare(previous, page.key()) >= 0) {
                    return "a key of the load is malformed or out of order";
                } else if (page.value().isEmpty() != KeyKind.of(page.key()).isInternal()
                        || page.value().size() > Limits.STORED_VALUE_BYTES) {
                    return "a value of the load is malformed or too long";
                }
                previous = page.key();
            } while (page.next());
        } catch (UncheckedIOException e) {
            return "the page of the load is garbled";
        }
        return isRouted(request) ? null : "the bucket or forward count is out of range";
    }

    static @Nullable String job(RequestOrBuilder request) {
        if (request.getAdmin().getJob().getSubmit().hasSweep()) {
            return SweepPlans.problem(
                    request.getAdmin().getJob().getSubmit().getSweep().getTask());
        }
        long timestamp = request.getAdmin().getJob().getSubmit().getRestore().getBackupTimestamp();
        return timestamp == 0 || leavesRoom(timestamp) ? null : "the backup's timestamp is out of range";
    }

    static @Nullable String feed(RequestOrBuilder request) {
        return FeedStates.problem(request.getAdmin().getFeed());
    }

    static @Nullable String table(RequestOrBuilder request) {
        TableOrder order = request.getAdmin().getTable();
        return Timestamps.isValid(order.getNow()) ? TableIds.problem(order.getName()) : "not a timestamp";
    }

    static @Nullable String hold(RequestOrBuilder request) {
        HoldOrder order = request.getAdmin().getHold();
        if (!order.getName().matches("[!-~]{1,100}")) {
            return "a hold's name is up to 100 printable ASCII characters, without spaces";
        }
        boolean timely = order.getMillis() >= 0 && order.getMillis() <= TimeUnit.DAYS.toMillis(366);
        return timely && (order.getTimestamp() == 0 || Timestamps.isValid(order.getTimestamp()))
                ? null
                : "the hold's timestamp or time is out of range";
    }

    private static @Nullable String header(RequestOrBuilder request) {
        return Timestamps.isValid(request.getTimestamp()) && isRouted(request)
                ? null
                : "the timestamp, bucket or forward count is out of range";
    }

    /** Whether the oracle may continue above it. That of a cluster which went on from the latest believed time may. */
    private static boolean leavesRoom(long timestamp) {
        return timestamp > 0 && timestamp < (Timestamps.LATEST_BELIEVED + Timestamps.LARGEST) / 2;
    }
}
