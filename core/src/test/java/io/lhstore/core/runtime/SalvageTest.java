package io.lhstore.core.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Shelved;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.BucketState;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import io.lhstore.protocol.wire.NoticeList;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.ShelfOrder;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** It is here, since only this package can make a bucket's rows. */
@NullMarked
class SalvageTest {
    private final Bucket bucket = new Bucket(
            0, BucketState.getDefaultInstance(), new SharedRows(null, null, new Layout(), 1 << 20, null, null), null);

    @Test
    void aRowThatSalvageNeverWroteIsNotCountedAsTaken() {
        bucket.apply(
                entry(
                        new BucketCommand.Shelve(
                                ShelfOrder.newBuilder().setLimit(1).build()),
                        new BucketCommand.Observe(ObserverSet.newBuilder()
                                .addObservers(ObserverDefinition.newBuilder()
                                        .setName("o")
                                        .setColumnPrefix(ByteString.EMPTY))
                                .build()),
                        lock(1, "primary", "primary"),
                        lock(2, "secondary", "elsewhere")),
                null);
        Shelved row = new Shelved(
                Notices.notice("o", key("primary")),
                20,
                20,
                bucket.pending().shelf().serial());

        bucket.salvage(
                entry(
                        new BucketCommand.Commit(1, 20, 0),
                        new BucketCommand.Commit(2, 20, 0),
                        new BucketCommand.Shelve(ShelfOrder.newBuilder()
                                .setTakeBack(NoticeList.newBuilder().addNotices(row.key()))
                                .build())),
                null);

        assertThat(bucket.pending().shelf().count("o"))
                .as("the secondary's row")
                .isEqualTo(1);
        assertThat(bucket.pending().all()).isEmpty();
    }

    private static BucketCommand lock(long number, String key, String primary) {
        return BucketCommand.decode(Command.newBuilder()
                .setLock(number)
                .setKey(key(key))
                .setPrimary(key(primary))
                .setStart(10 + number)
                .build());
    }

    private static ByteString key(String row) {
        return Keys.encode(row.getBytes(UTF_8), new byte[1]);
    }

    private static ByteString entry(BucketCommand... commands) {
        return Commands.newBuilder()
                .addAllCommands(Stream.of(commands).map(BucketCommand::encode).toList())
                .build()
                .toByteString();
    }
}
