package io.lhstore.core.control.jobs;

import io.lhstore.core.runtime.PeerContext.Question;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Table.RestoreMark;
import java.util.function.Consumer;

/**
 * Reads {@link ReservedRows#RESTORE_MARK} for the table, from the end of an upgrade until it is absent. No node that
 * would let it be written is left by then.
 */
public final class OldRestore {
    private static final int EVERY_MILLIS = 250;

    private final Layout layout;
    private final Consumer<Question> ask;
    private RestoreMark mark;
    private boolean asking;
    private long dueAt;

    public OldRestore(Layout layout, Consumer<Question> ask) {
        this.layout = layout;
        this.ask = ask;
        mark = layout.restoreMark();
    }

    public RestoreMark mark() {
        return mark;
    }

    public void tick(long now) {
        if (mark == RestoreMark.ABSENT || asking || now < dueAt) {
            return;
        }
        if (layout.jobs().stream().anyMatch(Restorations::hasOpenedWhole)) {
            // It began in an empty cluster, which 0.2.0 could load nothing into. So a mark has come with its backup.
            mark = RestoreMark.ABSENT;
            return;
        }
        dueAt = now + EVERY_MILLIS;
        ask(
                Request.newBuilder()
                        .setTimestamps(Request.Timestamps.newBuilder().setCount(1)),
                answer -> read(answer.getTimestamp()));
    }

    private void read(long timestamp) {
        ask(
                Request.newBuilder()
                        .setKey(ReservedRows.RESTORE_MARK)
                        .setBucket(layout.owner(Keys.hash(ReservedRows.RESTORE_MARK)))
                        .setTimestamp(timestamp)
                        .setGet(Request.Get.getDefaultInstance()),
                answer -> mark = answer.hasValue() ? RestoreMark.PRESENT : RestoreMark.ABSENT);
    }

    private void ask(Request.Builder request, Consumer<Response.Builder> answered) {
        asking = true;
        ask.accept(new Question(request.build(), answer -> {
            asking = false;
            if (answer.getCode() == Response.Code.OK) {
                answered.accept(answer);
            }
        }));
    }
}
