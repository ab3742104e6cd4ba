package io.lhstore.protocol.request;

import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.KeyName;
import io.lhstore.protocol.wire.RequestOrBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bounds of a request to a coordinator. Each step that it then takes is checked again, as any client's is. */
final class CoordinateChecks {
    private static final int READ_KEYS = 1024;
    private static final int SURVEY_BUCKETS = 1024;
    private static final int LARGEST_IMAGE = 1 << 30;

    private CoordinateChecks() {}

    static @Nullable String problem(RequestOrBuilder request) {
        Coordinate order = request.getCoordinate();
        boolean needsStart = order.hasCommit() || order.hasOutcome();
        if ((needsStart || request.getTimestamp() != 0) && !Timestamps.isValid(request.getTimestamp())) {
            return "the timestamp is out of range";
        }
        return switch (order.getStepCase()) {
            case READ -> {
                String problem = keys(order.getRead().getKeysList(), READ_KEYS);
                yield problem != null ? problem : turns(order.getRead().getTurnsList(), order);
            }
            case PAGE -> page(order.getPage());
            case COMMIT -> {
                String problem = writes(order.getCommit().getWritesList());
                yield problem != null ? problem : reads(order);
            }
            case OUTCOME -> key(order.getOutcome().getPrimary());
            case RELEASE -> turns(order.getRelease().getTurnsList(), order);
            case ASK_ROOM -> key(order.getAskRoom().getKey());
            case RENEW -> turns(order.getRenew().getTurnsList(), order);
            case SURVEY -> survey(order.getSurvey());
            case NODES, STEP_NOT_SET -> null;
        };
    }

    private static @Nullable String survey(Coordinate.Survey survey) {
        boolean valid = survey.getFirst() >= 0
                && survey.getCount() > 0
                && survey.getCount() <= SURVEY_BUCKETS
                && (long) survey.getFirst() + survey.getCount() <= survey.getImage()
                && survey.getImage() <= LARGEST_IMAGE;
        return valid ? null : "a survey is for 1 to " + SURVEY_BUCKETS + " buckets of its image";
    }

    private static @Nullable String turns(List<KeyName> keys, Coordinate order) {
        return keys.isEmpty() || Timestamps.isValid(order.getTicket())
                ? keys(keys, Limits.TURNS)
                : "turns need a ticket";
    }

    private static @Nullable String page(Coordinate.Page page) {
        if (page.getRow().size() > Limits.ROW_BYTES
                || page.getRowPrefix().size() > Limits.ROW_BYTES
                || page.getColumnPrefix().size() > Limits.COLUMN_BYTES) {
            return Validation.MALFORMED_KEY;
        }
        boolean isSpan = !page.getFromColumn().isEmpty() || !page.getToColumn().isEmpty() || page.getBackwards();
        if (isSpan && (!page.hasRow() || page.hasSince())) {
            return "a range or a direction is for the columns of one row";
        }
        boolean resumes = page.getResume().isEmpty() || page.getResume().size() >= Keys.POSITION_BYTES;
        return resumes && page.getLimit() >= 0 ? ScanChecks.page(page) : "the page's resume or limit is malformed";
    }

    private static @Nullable String reads(Coordinate order) {
        Coordinate.Commit commit = order.getCommit();
        if (commit.getReadsCount() > Limits.TRANSACTION_KEYS) {
            return "a commit has at most " + Limits.TRANSACTION_KEYS + " reads";
        }
        for (int i = 0; i < commit.getReadsCount(); i++) {
            KeyName key = commit.getReads(i).getKey();
            if (key.getRow().size() > Limits.ROW_BYTES || !RowSpan.isBound(Coordinator.keyOf(key))) {
                return Validation.MALFORMED_KEY;
            }
        }
        return commit.getReadTurnsCount() == 0 ? null : turns(commit.getReadTurnsList(), order);
    }

    private static @Nullable String writes(List<Coordinate.Write> writes) {
        if (writes.isEmpty() || writes.size() > Limits.TRANSACTION_KEYS + 1) {
            return "a commit has from 1 to " + Limits.TRANSACTION_KEYS + " writes";
        }
        for (Coordinate.Write write : writes) {
            if (key(write.getKey()) != null) {
                return Validation.MALFORMED_KEY;
            }
            if (write.getKey().getTable() == TableIds.DEFAULT
                    && ReservedRows.isObserversRow(write.getKey().getRow())) {
                return ReservedRows.OBSERVERS_ROW;
            }
            if (write.hasValue()
                    && (write.getValue().isEmpty() || write.getValue().size() > Limits.STORED_VALUE_BYTES)) {
                return "a value is not packed, or is over " + Limits.VALUE_BYTES + " bytes";
            }
        }
        return null;
    }

    private static @Nullable String keys(List<KeyName> keys, int most) {
        if (keys.size() > most) {
            return "at most " + most + " keys here";
        }
        for (KeyName key : keys) {
            if (key(key) != null) {
                return Validation.MALFORMED_KEY;
            }
        }
        return null;
    }

    private static @Nullable String key(KeyName key) {
        boolean valid = key.getEncoded().isEmpty()
                ? (key.getTable() == TableIds.DEFAULT || TableIds.isValid(key.getTable()))
                        && key.getRow().size() <= Limits.ROW_BYTES
                        && key.getColumn().size() <= Limits.COLUMN_BYTES
                : Keys.isValid(key.getEncoded());
        return valid ? null : Validation.MALFORMED_KEY;
    }
}
