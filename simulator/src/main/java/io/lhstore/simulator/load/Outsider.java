package io.lhstore.simulator.load;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanFilter;
import io.lhstore.simulator.cluster.Certificate;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.World;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A client whose certificate reaches few rows, and which runs everybody's programs all the same. Nothing that it is sent
 * may name another row, and the history shows that what it was refused has changed nothing.
 */
final class Outsider {
    private static final String OWN_ROWS = "row1";

    /** The other rows' names, and an exception's text, which could have any. */
    private static final Pattern HIDDEN =
            Pattern.compile("row[03-9]|(account|copies|frontier|swept)[0-9]|" + Observing.FAILURE);

    final Worker worker;

    private final Programs programs;
    private final World world;
    private final Dice dice;

    Outsider(Wires wires, Worker worker, Programs programs) {
        this.worker = worker;
        this.programs = programs;
        world = worker.client.world;
        dice = world.newDice();
        Certificate.issue(wires, worker.client, List.of("row2", "hot0"), List.of(OWN_ROWS, "hot1"));
        wires.tap((_, to, frame) -> to.equals(worker.client.port) ? check(frame) : frame);
    }

    private Frame check(Frame frame) {
        for (Response answer : frame.getResponsesList()) {
            Matcher hidden = HIDDEN.matcher(answer.toByteString().toString(StandardCharsets.ISO_8859_1));
            Violation.unless(
                    !hidden.find(), () -> "a limited client saw '" + hidden.group() + "' in " + FrameText.of(answer));
            world.count("answers to limited clients", 1);
        }
        return frame;
    }

    CompletableFuture<?> job(boolean mayWrite) {
        CompletableFuture<?> job = switch (dice.between(0, 5)) {
            case 0 ->
                call(Request.newBuilder()
                        .setInspect(Request.Inspect.newBuilder().setLocks(20).setActivity(20)));
            case 1 -> call(Request.newBuilder().setFetchTable(Request.FetchTable.getDefaultInstance()));
            case 2 -> Backlogs.ofAll(worker.client.engine);
            case 3 -> scanOwnRows();
            default -> worker.transact(mayWrite && dice.nextBoolean() ? programs.writer() : programs.reader(), true);
        };
        return job.thenAccept(_ -> {}).exceptionallyCompose(failure -> {
            if (!String.valueOf(Engine.cause(failure).getMessage()).contains("forbidden: ")) {
                return CompletableFuture.failedFuture(failure);
            }
            world.count("calls forbidden", 1);
            return CompletableFuture.completedFuture(null);
        });
    }

    private CompletableFuture<Void> scanOwnRows() {
        Txn snapshot = worker.client.engine.begin();
        return scanFrom(snapshot, Keys.startOf(0)).whenComplete((_, _) -> snapshot.close());
    }

    private CompletableFuture<Void> scanFrom(Txn snapshot, ByteString from) {
        Request.Scan.Builder scan = Request.Scan.newBuilder()
                .setLimit(dice.oneOf(1, 100))
                .setFilter(ScanFilter.newBuilder().setRowPrefix(ByteString.copyFromUtf8(OWN_ROWS)));
        return snapshot.scan(from, scan)
                .thenCompose(page -> page.resume().isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : scanFrom(snapshot, page.resume()));
    }

    private CompletableFuture<Response> call(Request.Builder request) {
        return worker.client.engine.call(null, request.build(), Options.DEFAULT.timeoutMillis());
    }
}
