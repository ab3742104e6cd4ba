package io.lhstore.protocol.rights;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.RowOrder;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.FeedOrder;
import io.lhstore.protocol.wire.KeyName;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Judges a named client's requests, which may be malformed. An operation that is not listed here is closed to it. */
public final class RequestGuard {
    private final Rights rights;
    private final ByteString tag;

    public RequestGuard(Rights rights) {
        this.rights = rights;
        tag = new ClientTag(rights.name(), "", false).pack();
    }

    /** The answer to a request that must go no further, or null. */
    public Response.@Nullable Builder answer(Request request) {
        Operation operation = Operation.of(request);
        if (allows(operation, request)) {
            return null;
        }
        // A turn keeps writers away, so a mere reader takes none. It is only advice, and the transaction goes on.
        boolean isTurn = operation == Operation.TURN || operation == Operation.RENEW_TURN;
        if (isTurn && rights.mayRead(request.getKey())) {
            return Response.newBuilder();
        }
        boolean scans = request.hasScan()
                || request.hasChanges()
                || request.getCoordinate().hasPage();
        return Response.newBuilder()
                .setCode(Response.Code.FORBIDDEN)
                .setDetail("forbidden: " + rights + (scans ? "; a scan needs such a prefix" : ""));
    }

    private boolean allows(Operation operation, Request request) {
        ByteString key = request.getKey();
        return switch (operation) {
            case PING, TIMESTAMPS, TELL_TIME, FETCH_TABLE, CONFIRM_TABLE, INSPECT, LIST_HOLDS, ASK_PERMITS -> true;
            case GET -> mayGet(key);
            case RECHECK -> rights.mayRead(key);
            case SCAN, LIST_SPAN, SCAN_IN_ORDER, COUNT, CHANGES -> mayScan(ScanFilters.scanOf(request));
            case PREWRITE ->
                mayPut(key, request.getPrewrite().getValue())
                        && rights.mayWrite(request.getPrewrite().getPrimary());
            // A check may roll back. Nodes ask about the locks that a client meets, so it needs no right to their
            // primaries.
            case TURN, RENEW_TURN, ASK_ROOM, COMMIT, ROLLBACK, CHECK, RENEW -> rights.mayWrite(key);
            case COORDINATE, COORDINATE_COMMIT -> allows(request.getCoordinate());
            case TAKE_WORK, ENLIST ->
                !rights.write().isEmpty()
                        || (request.hasEnlist() && request.getEnlist().getWorker() == 0);
            case ASK_BACKLOG -> rights.readsAll() || !request.getAskBacklog().getList();
            case USE_FEED -> mayUse(request.getAdmin().getFeed());
            default -> false;
        };
    }

    /** A record of additions names other rows, and only in a listing can {@link AnswerGuard} tell that it is one. */
    private boolean mayGet(ByteString key) {
        return CombinerQueues.isQueue(Scopes.ofKey(key)) ? rights.readsAll() : rights.mayRead(key);
    }

    /** Its key says only where it starts. The filter counts only for users' keys, which are all that such a prefix shows. */
    private boolean mayScan(Request.Scan scan) {
        return KeyKind.of(scan.getPrefix()) == KeyKind.USER
                ? rights.mayRead(scan.getPrefix())
                        || (!scan.getFilter().getAllTables()
                                && rights.mayReadRow(ScanFilters.table(scan), RowOrder.sharedPrefix(scan.getFilter())))
                : rights.readsAll();
    }

    private boolean allows(Coordinate order) {
        return switch (order.getStepCase()) {
            case NODES, SURVEY -> true;
            case READ ->
                order.getRead().getKeysList().stream().allMatch(key -> mayGet(Coordinator.keyOf(key)))
                        && mayRead(order.getRead().getTurnsList());
            case PAGE -> mayRead(order.getPage());
            case COMMIT ->
                order.getCommit().getWritesList().stream()
                                .allMatch(write -> mayPut(Coordinator.keyOf(write.getKey()), write.getValue()))
                        && order.getCommit().getReadsList().stream()
                                .allMatch(seen -> rights.mayRead(Coordinator.keyOf(seen.getKey())))
                        && mayRead(order.getCommit().getReadTurnsList());
            case OUTCOME -> mayWrite(order.getOutcome().getPrimary());
            case ASK_ROOM -> mayWrite(order.getAskRoom().getKey());
            case RENEW -> mayRead(order.getRenew().getTurnsList());
            case RELEASE -> mayRead(order.getRelease().getTurnsList());
            default -> false;
        };
    }

    private boolean mayRead(Coordinate.Page page) {
        KeyName first = KeyName.newBuilder()
                .setTable(page.getTable())
                .setRow(page.getRow())
                .setColumn(page.getColumnPrefix())
                .build();
        return page.hasRow()
                ? mayScan(Request.Scan.newBuilder()
                        .setPrefix(Coordinator.keyOf(first))
                        .build())
                : rights.mayReadRow(page.getTable(), RowOrder.sharedPrefix(ScanFilters.of(page)));
    }

    private boolean mayRead(List<KeyName> keys) {
        return keys.stream().allMatch(key -> rights.mayRead(Coordinator.keyOf(key)));
    }

    /** A feed has one position for all rows. To move or lease it takes changes from its reader, and so is a write. */
    private boolean mayUse(FeedOrder order) {
        ByteString right = Keys.encode(Keys.utf8("feed:" + order.getName() + ":"), new byte[0]);
        boolean writes = order.hasAcknowledge() || order.hasReading();
        return order.getActionCase() == FeedOrder.ActionCase.ACTION_NOT_SET
                || (rights.readsAll() && (!writes || rights.mayWrite(right)));
    }

    /** Whoever folds a combiner's queue may have more rights, and writes the keys that its records name. */
    private boolean mayPut(ByteString key, ByteString stored) {
        boolean adds = !stored.isEmpty() && CombinerQueues.isQueue(Scopes.ofKey(key)) && !writesAll();
        return rights.mayWrite(key) && (!adds || CombinerQueues.addsOnlyTo(stored, rights::mayWrite));
    }

    private boolean writesAll() {
        return rights.write().contains(ByteString.EMPTY);
    }

    /** Only its bucket knows whose additions a write would end, so that is told the client's rows. */
    private Request withRows(Request request) {
        if (request.hasPrewrite() && mayEndOthersAdditions(request.getKey())) {
            Request.Builder told = request.toBuilder();
            told.getPrewriteBuilder().clearRows().addAllRows(rights.write());
            return told.build();
        } else if (request.getCoordinate().hasCommit()
                && request.getCoordinate().getCommit().getWritesList().stream()
                        .anyMatch(write -> mayEndOthersAdditions(Coordinator.keyOf(write.getKey())))) {
            Request.Builder told = request.toBuilder();
            told.getCoordinateBuilder().getCommitBuilder().clearRows().addAllRows(rights.write());
            return told.build();
        }
        return request;
    }

    private boolean mayEndOthersAdditions(ByteString key) {
        return Keys.isValid(key) && CombinerQueues.holdsAdditions(key) && !writesAll();
    }

    private boolean mayWrite(KeyName key) {
        return rights.mayWrite(Coordinator.keyOf(key));
    }

    /** An allowed request as it goes on: under the certificate's name, and for no turns or work beyond its rows. */
    public Request confined(Request asked) {
        Request request = withRows(asked);
        Request named = ClientTag.sameName(request.getClient(), tag)
                        || (request.getKey().isEmpty() && request.getClient().isEmpty() && !request.hasCoordinate())
                ? request
                : request.toBuilder()
                        .setClient(ClientTag.unpack(request.getClient())
                                .withName(rights.name())
                                .pack())
                        .build();
        Coordinate order = request.getCoordinate();
        boolean hasTurns = order.getRead().getTurnsCount() + order.getCommit().getReadTurnsCount() > 0
                || order.hasRenew()
                || order.hasRelease();
        if (!hasTurns && !request.hasTakeWork() && !request.hasEnlist()) {
            return named;
        }
        Request.Builder confined = named.toBuilder();
        if (request.hasTakeWork()) {
            confined.getTakeWorkBuilder().clearRows().addAllRows(rights.write());
        } else if (request.hasEnlist()) {
            confined.getEnlistBuilder().setTeam(rights.name());
        } else if (order.hasRead()) {
            confined.getCoordinateBuilder()
                    .getReadBuilder()
                    .clearTurns()
                    .addAllTurns(writable(order.getRead().getTurnsList()));
        } else if (order.hasCommit()) {
            confined.getCoordinateBuilder()
                    .getCommitBuilder()
                    .clearReadTurns()
                    .addAllReadTurns(writable(order.getCommit().getReadTurnsList()));
        } else if (order.hasRenew()) {
            confined.getCoordinateBuilder()
                    .getRenewBuilder()
                    .clearTurns()
                    .addAllTurns(writable(order.getRenew().getTurnsList()));
        } else {
            confined.getCoordinateBuilder()
                    .getReleaseBuilder()
                    .clearTurns()
                    .addAllTurns(writable(order.getRelease().getTurnsList()));
        }
        return confined.build();
    }

    private List<KeyName> writable(List<KeyName> keys) {
        return keys.stream().filter(this::mayWrite).toList();
    }
}
