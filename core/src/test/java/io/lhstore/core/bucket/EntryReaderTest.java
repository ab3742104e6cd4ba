package io.lhstore.core.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@NullMarked
class EntryReaderTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 100, EntryReader.LARGE_BYTES})
    void noCommandKeepsAFieldOfTheOneBefore(int valueBytes) {
        List<Command> commands = List.of(
                put(1, valueBytes).setMillis(7).build(),
                lock(4).setFootprint(ByteString.copyFromUtf8("abc")).setLink(5).build(),
                lock(2).build(),
                new BucketCommand.Commit(1, 20, 3).encode(),
                new BucketCommand.Commit(2, 20, 0).encode(),
                new BucketCommand.Rollback(ByteString.copyFromUtf8("other"), 11, 0).encode(),
                new BucketCommand.Split().encode(),
                put(3, valueBytes).build());

        assertThat(read(entry(commands))).isEqualTo(commands);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, EntryReader.LARGE_BYTES})
    void locksKeepNothingOfTheirEntryAndShareTheirPrimary(int valueBytes) {
        List<Command> locks =
                List.of(put(1, valueBytes).build(), put(2, valueBytes).build());
        byte[] entry = entry(locks);

        List<Command> read = read(entry);
        Arrays.fill(entry, (byte) 1);

        assertThat(read).isEqualTo(locks);
        assertThat(read.get(1).getPrimary()).isSameAs(read.get(0).getPrimary());
    }

    @Test
    void aValueThatFillsALargeEntryIsNotCopied() {
        byte[] entry = entry(List.of(put(1, EntryReader.LARGE_BYTES).build()));

        Command lock = read(entry).getFirst();
        Arrays.fill(entry, (byte) 1);

        assertThat(lock.getValue().byteAt(0)).isEqualTo((byte) 1);
        assertThat(lock.getKey().toStringUtf8()).isEqualTo("key 1");
    }

    @Test
    void anEntryIsWrittenAsTheLibraryWould() {
        List<BucketCommand> commands = List.of(
                BucketCommand.decode(put(1, 200).build()),
                BucketCommand.decode(lock(2).setFootprint(ByteString.EMPTY)
                        .setLink(5)
                        .setMillis(7)
                        .build()),
                new BucketCommand.Commit(1, 20, 0),
                new BucketCommand.Commit(1L << 40, Long.MAX_VALUE, -1),
                new BucketCommand.Rollback(ByteString.copyFromUtf8("other"), 11, 0));
        EntryWriter writer = new EntryWriter();
        for (BucketCommand command : commands) {
            assertThat(writer.add(command)).isEqualTo(command.encode().getSerializedSize());
        }

        assertThat(writer.encode().toByteArray())
                .isEqualTo(entry(commands.stream().map(BucketCommand::encode).toList()));
    }

    /** Locks and commits are read and written field by field. */
    @Test
    void aCommandHasNoOtherFields() {
        assertThat(Command.getDescriptor().getFields())
                .extracting(field -> field.getName())
                .containsExactlyInAnyOrder(
                        "kind",
                        "key",
                        "start",
                        "commit",
                        "primary",
                        "value",
                        "lock",
                        "footprint",
                        "link",
                        "millis",
                        "excusal");
    }

    @Test
    void aGarbledEntryIsReadAsTheLibraryWouldOrRefused() throws InvalidProtocolBufferException {
        Random random = new Random(1);
        byte[] sound = entry(
                List.of(put(1, 5).setLink(3).build(), new BucketCommand.Commit(1, 20, 3).encode(), lock(2).build()));
        int compared = 0;
        for (int i = 0; i < 20_000; i++) {
            byte[] garbled = sound.clone();
            garbled[random.nextInt(garbled.length)] = (byte) random.nextInt();
            List<Command> read;
            try {
                read = read(garbled);
            } catch (UncheckedIOException | IllegalStateException refused) {
                continue;
            }
            compared++;
            assertThat(read)
                    .isEqualTo(Commands.parseFrom(garbled).getCommandsList().stream()
                            .map(command -> BucketCommand.decode(command).encode())
                            .toList());
        }
        assertThat(compared).isGreaterThan(5000);
    }

    @Test
    void anUnknownFieldIsSkipped() {
        Command lock = lock(1).build();
        ByteString unknown = UnknownFieldSet.newBuilder()
                .addField(9, UnknownFieldSet.Field.newBuilder().addVarint(5).build())
                .build()
                .toByteString();

        assertThat(read(unknown.concat(ByteString.copyFrom(entry(List.of(lock))))
                        .toByteArray()))
                .containsExactly(lock);
    }

    @Test
    void anEntryThatIsCutShortIsRefused() {
        byte[] entry = entry(List.of(put(1, 100).build()));

        assertThatThrownBy(() -> read(Arrays.copyOf(entry, entry.length - 1))).isInstanceOf(UncheckedIOException.class);
    }

    private static Command.Builder lock(long number) {
        return Command.newBuilder()
                .setLock(number)
                .setStart(10)
                .setKey(ByteString.copyFromUtf8("key " + number))
                .setPrimary(ByteString.copyFromUtf8("primary"));
    }

    private static Command.Builder put(long number, int valueBytes) {
        return lock(number).setValue(ByteString.copyFrom(new byte[valueBytes]));
    }

    private static byte[] entry(List<Command> commands) {
        return Commands.newBuilder().addAllCommands(commands).build().toByteArray();
    }

    private static List<Command> read(byte[] entry) {
        EntryReader reader = new EntryReader(UnsafeByteOperations.unsafeWrap(entry), EntryReader.newLastPrimary());
        List<Command> commands = new ArrayList<>();
        for (BucketCommand command = reader.next(); command != null; command = reader.next()) {
            commands.add(command.encode());
        }
        return commands;
    }
}
