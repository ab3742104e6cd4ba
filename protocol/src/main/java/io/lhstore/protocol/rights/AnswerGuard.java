package io.lhstore.protocol.rights;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.wire.Activity;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.Coordinated;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SlowCall;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.WorkItem;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Takes other rows' names out of what a named client is sent. A field of bytes that is not listed here is left out. */
public final class AnswerGuard {
    /** How every text for people begins a row's name. */
    private static final String ROW = "row \"";

    /** What comes before that in a named table. */
    private static final Pattern TABLE = Pattern.compile("table (\\p{XDigit}{16}), $");

    private static final ByteString HIDDEN_ROW = ByteString.copyFromUtf8("(hidden)");
    private static final ByteString HIDDEN_KEY = Keys.encode(HIDDEN_ROW.toByteArray(), new byte[0]);

    /** Messages of exceptions, which may name any row in any form, and the places that have copies of all rows. */
    private static final Set<String> WITHHELD = Set.of(
            "BucketBacklog.Failing.message",
            "ClusterJob.failure",
            "ClusterJob.trouble",
            "PointsProgress.trouble",
            "ContinuousPlan.url",
            "RestorePlan.url",
            "StandbyPlan.Source.tls");

    private final Rights rights;

    public AnswerGuard(Rights rights) {
        this.rights = rights;
    }

    public Response shown(Response response) {
        if (hasOthersAdditions(response)) {
            return Response.newBuilder()
                    .setId(response.getId())
                    .setCode(Response.Code.FORBIDDEN)
                    .setDetail("forbidden: the combiner's queue has additions to other rows, and " + rights)
                    .build();
        }
        boolean mayNameOthers = !response.getResume().isEmpty()
                || !response.getDetail().isEmpty()
                || response.getCounted().getRestCount() > 0
                || response.getCoverage().getOthersCount() > 0
                || response.hasInfo()
                || response.hasTable()
                || response.hasBacklog()
                || response.hasErrand()
                || response.getWorkCount()
                                + response.getJobsCount()
                                + response.getGapsCount()
                                + response.getDoubtfulCount()
                        > 0;
        if ((!mayNameOthers && response.getSlowCallsCount() == 0) || rights.readsAll()) {
            return response;
        }
        return mayNameOthers ? (Response) cleaned(response) : withSlowCallsCleaned(response);
    }

    /** Any answer may be slow, and the rest of it must be as if it were quick. */
    private Response withSlowCallsCleaned(Response response) {
        Response.Builder shown = response.toBuilder().clearSlowCalls();
        response.getSlowCallsList().stream()
                .filter(this::isShown)
                .forEach(call -> shown.addSlowCalls((SlowCall) cleaned(call)));
        return shown.build();
    }

    /** The whole page is refused: a fold that was shown only a part would leave the rest without a notification. */
    private boolean hasOthersAdditions(Response response) {
        for (Response.Entry entry : response.getEntriesList()) {
            if (addsToOthers(Scopes.ofKey(entry.getKey()), entry.getValue())) {
                return true;
            }
        }
        for (Coordinated.Item item : response.getCoordinated().getItemsList()) {
            if (addsToOthers(Scopes.of(item.getTable(), item.getRow()), item.getValue())) {
                return true;
            }
        }
        return false;
    }

    private boolean addsToOthers(ByteString row, ByteString stored) {
        return CombinerQueues.isQueue(row)
                && !stored.isEmpty()
                && !rights.readsAll()
                && !CombinerQueues.addsOnlyTo(stored, rights::mayRead);
    }

    /** A name may hold any character, so the text ends where one begins that the client may not read. */
    public String shown(String text) {
        for (int at = text.indexOf(ROW); at >= 0; at = text.indexOf(ROW, at + 1)) {
            String name = text.substring(at + ROW.length()).split("[\"\\\\]", 2)[0];
            Matcher table = TABLE.matcher(text).region(0, at);
            long id = table.find() ? HexFormat.fromHexDigitsToLong(table.group(1)) : TableIds.DEFAULT;
            if (!rights.mayReadRow(id, ByteString.copyFromUtf8(name))) {
                return text.substring(0, at) + "row " + HIDDEN_ROW.toStringUtf8();
            }
        }
        return text;
    }

    private Message cleaned(Message message) {
        // The first two are what the request was allowed to ask for.
        if (message instanceof Response.Entry || message instanceof Coordinated || message instanceof Placement) {
            return message;
        }
        Message.Builder cleaned = message.newBuilderForType();
        message.getAllFields().forEach((field, value) -> {
            if (value instanceof List<?> items) {
                items.stream()
                        .filter(this::isShown)
                        .forEach(item -> cleaned.addRepeatedField(field, cleaned(message, field, item)));
            } else {
                cleaned.setField(field, cleaned(message, field, value));
            }
        });
        return cleaned.build();
    }

    private boolean isShown(Object item) {
        if (item instanceof NodeInfo.Lock lock) {
            return rights.mayRead(lock.getKey());
        } else if (item instanceof Activity.Row hot) {
            return rights.mayReadRow(hot.getTable(), hot.getRow());
        } else if (item instanceof SlowCall slow) {
            return rights.mayRead(slow.getKey());
        } else if (item instanceof WorkItem work) {
            return rights.mayWrite(work.getNotice());
        }
        return !(item instanceof BucketBacklog.Failing failing) || rights.mayWrite(failing.getNotice());
    }

    private Object cleaned(Message owner, FieldDescriptor field, Object value) {
        String name = field.getFullName().substring("lhstore.".length());
        if (value instanceof Message message) {
            return cleaned(message);
        } else if (value instanceof String text) {
            return WITHHELD.contains(name) ? HIDDEN_ROW.toStringUtf8() : shown(text);
        } else if (value instanceof ByteString bytes) {
            return switch (name) {
                case "Response.value",
                        "Table.packed_placements",
                        "Activity.Row.row",
                        "SweepTask.column_prefix",
                        "ObserverDefinition.column_prefix" -> bytes;
                case "NodeInfo.Lock.key",
                        "NodeInfo.Lock.primary",
                        "WorkItem.notice",
                        "BucketBacklog.Failing.notice",
                        "KeyGap.key",
                        "SlowCall.key",
                        "StrandedTransaction.primary",
                        "StrandedTransaction.locked" -> rights.mayRead(bytes) ? bytes : HIDDEN_KEY;
                case "SweepTask.row_prefix" ->
                    rights.mayReadRow(((SweepTask) owner).getTable().getId(), bytes) ? bytes : HIDDEN_ROW;
                case "Response.resume", "ScanPart.from" -> resume(bytes);
                default -> ByteString.EMPTY;
            };
        }
        return value;
    }

    /** A page may end at any key that it has passed over. The next can as well begin at the first that it could show. */
    private ByteString resume(ByteString key) {
        ByteString scope = Scopes.ofKey(key);
        ByteString row = Scopes.stored(scope);
        boolean isInternal = KeyKind.of(key).isInternal();
        if (key.size() < Keys.HEADER_BYTES || (!isInternal && rights.mayReadScope(scope))) {
            return key;
        } else if (isInternal) {
            return key.substring(0, Keys.HEADER_BYTES + row.size()).concat(ByteString.copyFrom(new byte[] {-1}));
        }
        // The rows at one position are in the order of their headers, and then of their tables and names.
        int length = Keys.rowLength(key);
        return Stream.concat(rights.read().stream(), rights.write().stream())
                .filter(own -> (Scopes.table(own) != TableIds.DEFAULT) == Keys.isInNamedTable(key))
                .map(Scopes::stored)
                .filter(prefix -> prefix.size() <= length && Keys.ORDER.compare(prefix, row) > 0)
                .min(Keys.ORDER)
                .map(key.substring(0, Keys.HEADER_BYTES)::concat)
                .orElseGet(() -> ByteString.copyFrom(ByteBuffer.allocate(Keys.HEADER_BYTES)
                        .putLong(Keys.position(key))
                        .putShort((short) (key.substring(Keys.POSITION_BYTES)
                                        .asReadOnlyByteBuffer()
                                        .getShort()
                                + 1))
                        .array()));
    }
}
