package io.lhstore.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.runtime.Messages;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.SweepScript;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** One writer after another locks a key and dies. Nothing commits, so the key stays due. */
@NullMarked
class StarvedSweepTest extends SweepScript {
    private static final List<String> KEYS = keys("site", 20);

    private boolean writing = true;
    private int deaths;

    @Test
    void aBackfillEnds() {
        start(3, 1);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(
                                ObserverDefinition.newBuilder().setName("index").setColumnPrefix(ByteString.EMPTY))));

        assertItEnds(task(Action.BACKFILL).setName("index"));

        assertThat(values(KEYS)).containsOnly("old");
    }

    @Test
    void aDeletionEnds() {
        start(3, 1);

        assertItEnds(task(Action.DELETE));

        assertThat(values(KEYS)).containsOnly(ABSENT);
    }

    private void assertItEnds(SweepTask.Builder task) {
        store("old", KEYS);
        Client writer = client();
        writer.submit(() -> keepDying(writer, KEYS.get(1)));
        writer.submit(() -> keepDying(writer, KEYS.get(7)));
        seconds(2);

        Hold<RaftMessage> strayLocks = hold(RaftMessage.class, StarvedSweepTest::hasLockWithAnotherPrimary);
        ClusterJob job = end(submit(task));
        writing = false;

        assertThat(strayLocks.hasCaught()).isFalse();
        assertThat(deaths).isGreaterThan(2);
        assertThat(job.getProgress().getKeys()).isEqualTo(KEYS.size());
    }

    /** A step's primary is its tally even if it has a turn. */
    private static boolean hasLockWithAnotherPrimary(RaftMessage message) {
        return Groups.isBucket(message.getGroup())
                && message.getEntriesList().stream()
                        .flatMap(entry ->
                                Messages.parse(Commands.parser(), entry.getCommand()).getCommandsList().stream())
                        .anyMatch(command -> command.getKind() == Command.Kind.LOCK
                                && KeyKind.of(command.getKey()) == KeyKind.TALLY
                                && !command.getPrimary().isEmpty()
                                && !command.getPrimary().equals(command.getKey()));
    }

    private void keepDying(Client writer, String key) {
        var _ = writer.engine
                .timestamp()
                .thenCompose(start -> writer.engine.call(
                        null, prewrite(key, start, key, "new").build(), 30_000))
                .thenAccept(answer -> {
                    deaths += answer.getCode() == Response.Code.OK ? 1 : 0;
                    if (writing) {
                        keepDying(writer, key);
                    }
                });
    }
}
