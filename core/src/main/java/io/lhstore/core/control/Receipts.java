package io.lhstore.core.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.core.control.jobs.Archives;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Moment;
import io.lhstore.protocol.wire.Receipt;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.Stamp;
import io.lhstore.protocol.wire.SweepTask;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets an order take effect at most once, and never after a later one about the same thing. An order that was refused or
 * changed nothing has a receipt too: its late copy, or one of an earlier order, might meet another state.
 */
final class Receipts {

    /** Until a change of the table takes the receipt, it is newer than all that a sender can have seen. */
    private static final long UNDRAFTED = Long.MAX_VALUE;

    private final Layout layout;
    private final Archives archives;
    private final List<Receipt> undrafted = new ArrayList<>();

    /** In the last change, which may not be applied yet. */
    private List<Receipt> drafted = List.of();

    Receipts(Layout layout, Archives archives) {
        this.layout = layout;
        this.archives = archives;
    }

    /** Has the order carried out if it is due. The answer holds only once the next change is durable. */
    Response.Builder admit(AdminRequest order, Moment now, Supplier<Response.Builder> carryOut) {
        long subject = subject(order);
        if (subject == 0 || !order.hasStamp()) {
            overtake(order);
            return carryOut.get();
        }
        Stamp stamp = order.getStamp();
        Receipt own = all().filter(receipt -> receipt.getId() == stamp.getId())
                .findFirst()
                .orElse(null);
        if (stamp.getId() == 0) {
            return answer("an order's id must not be 0");
        } else if (own != null) {
            return answer(own.getObjection());
        } else if (Generations.isReplaced(stamp.getSeen(), layout.version())
                || !archives.reachBackTo(stamp.getSeen())) {
            return Response.newBuilder()
                    .setCode(Code.TOO_OLD)
                    .setDetail(
                            "the control group no longer knows whether the order took effect: check, and give it again");
        }
        long content = content(order);
        List<Receipt> since = all().filter(
                        receipt -> receipt.getSubject() == subject && receipt.getVersion() > stamp.getSeen())
                .toList();
        if (!since.isEmpty()) {
            // The same order has been carried out while this one was under way, which does for both.
            return since.stream().allMatch(receipt -> receipt.getContent() == content)
                            && (!isRelease(order) || lastContent(subject, stamp.getSeen()) == content)
                    ? answer(since.getLast().getObjection())
                    : Response.newBuilder().setCode(Code.CONFLICT);
        } else if (stamp.hasUntil()
                && (stamp.getUntil().getTenure() != now.getTenure()
                        || stamp.getUntil().getMillis() <= now.getMillis())) {
            // Its sender may have given up, and gone on to other orders. One that still waits sends it again.
            return Response.newBuilder().setCode(Code.CONFLICT);
        }
        Response.Builder answer = carryOut.get();
        if (answer.getCode() != Code.RETRY) {
            add(Receipt.newBuilder()
                    .setId(stamp.getId())
                    .setSubject(subject)
                    .setContent(content)
                    .setObjection(answer.getDetail()));
        }
        return answer;
    }

    /**
     * Its sender says that it has ended the hold or feed if the table that it saw has that. So it shares another release's answer
     * only if that table followed a release already.
     */
    private static boolean isRelease(AdminRequest order) {
        return (order.hasHold() && order.getHold().getMillis() == 0)
                || order.getFeed().hasDrop();
    }

    /** Of the last order about that thing up to that version, or 0. */
    private long lastContent(long subject, long version) {
        return all().filter(receipt -> receipt.getSubject() == subject && receipt.getVersion() <= version)
                .mapToLong(Receipt::getContent)
                .reduce(0, (_, later) -> later);
    }

    /** No order that was given before this one, about the same thing, takes effect any more. */
    void overtake(AdminRequest order) {
        long subject = subject(order);
        if (subject != 0 && undrafted.stream().noneMatch(receipt -> receipt.getSubject() == subject)) {
            add(Receipt.newBuilder().setSubject(subject));
        }
    }

    /** For the change that follows the applied table. */
    List<Receipt> draft() {
        drafted = undrafted.stream()
                .map(receipt ->
                        receipt.toBuilder().setVersion(layout.version() + 1).build())
                .toList();
        undrafted.clear();
        return drafted;
    }

    static Response.Builder answer(@Nullable String objection) {
        return objection == null || objection.isEmpty()
                ? Response.newBuilder()
                : Response.newBuilder().setCode(Code.INVALID).setDetail(objection);
    }

    private void add(Receipt.Builder receipt) {
        undrafted.add(receipt.setVersion(UNDRAFTED).build());
    }

    /** The oldest first. */
    private Stream<Receipt> all() {
        return Stream.of(archives.receipts(), drafted, undrafted).flatMap(Collection::stream);
    }

    /** Without what tells its senders apart. */
    private static long content(AdminRequest order) {
        AdminRequest.Builder asked = order.toBuilder().clearStamp();
        if (order.getJob().hasSubmit()) {
            asked.getJobBuilder().clearRound().getSubmitBuilder().clearCommand();
        }
        return Keys.hashOfRow(asked.build().toByteArray()) | 1;
    }

    /** 0 if the order needs no receipt. Two things with one hash would only make each other's orders go round again. */
    private static long subject(AdminRequest order) {
        String name = switch (order.getActionCase()) {
            case DRAIN, UNDRAIN, REMOVE -> "node " + (order.getDrain() | order.getUndrain() | order.getRemove());
            case CONFIGURE -> "parameters";
            case DEFINE_OBSERVER -> "observer " + order.getDefineObserver().getName();
            case DROP_OBSERVER -> "observer " + order.getDropObserver();
            case HOLD -> "hold " + order.getHold().getName();
            case TABLE -> "table " + order.getTable().getName();
            case JOB -> subject(order.getJob());
            case FEED -> "feed " + order.getFeed().getName();
            default -> null;
        };
        return name == null ? 0 : Keys.hashOfRow(name.getBytes(UTF_8)) | 1;
    }

    /** The orders about a job that runs name its round instead. */
    private static @Nullable String subject(JobOrder order) {
        SweepTask task = order.getSubmit().getSweep().getTask();
        if (order.hasDropRule() || SweepPlans.isRule(task)) {
            return "rule " + (order.hasDropRule() ? order.getDropRule() : task.getName());
        }
        return order.hasSubmit() ? "command " + order.getSubmit().getCommand() : null;
    }
}
