package io.lhstore.server;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.client.driver.ValueCodec;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.node.LastChanges;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Range;
import io.lhstore.storage.LogRescue;
import io.lhstore.storage.Rescue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;

/** The users' keys that are sound in data which a node has set aside. */
public final class RescuedKeys {
    public interface Writer {
        void write(Key key, byte[] value) throws IOException;
    }

    private RescuedKeys() {}

    /**
     * Returns the newest commit timestamp among the keys, or 0.
     *
     * @param losses gets a sentence for each part that is unreadable, and each reason to doubt the rest
     */
    public static long read(Path folder, Range range, Writer writer, Consumer<String> losses) throws IOException {
        LastChanges last =
                LogRescue.read(folder, range, gap -> losses.accept(gap + ": the last minute's commits may be missing"));
        var reader = new Rescue.Reader() {
            long newest;

            @Override
            public void read(Version version) throws IOException {
                if (!last.replace(version.key())) {
                    write(version);
                }
            }

            void write(Version version) throws IOException {
                if (KeyKind.of(version.key()) == KeyKind.USER) {
                    newest = Math.max(newest, version.commit());
                    writer.write(Key.decode(version.key()), ValueCodec.unpack(Objects.requireNonNull(version.value())));
                }
            }

            @Override
            public void lostValue(ByteString key) {
                if (!last.replace(key)) {
                    losses.accept("the value of " + Key.decode(key) + " is unreadable");
                }
            }

            @Override
            public void lostKeys(Range lost) {
                losses.accept("keys in the hash range %016x-%016x are unreadable".formatted(lost.first(), lost.last()));
            }

            @Override
            public void doubt(String reason) {
                losses.accept(reason + ": keys may be missing, and those printed may have been overwritten or deleted");
            }
        };
        Rescue.read(folder, range, reader);
        for (Version version : last.values()) {
            reader.write(version);
        }
        last.holes().forEach(hole -> reader.lostKeys(hole.span().positions()));
        last.unfinished().forEach(work -> reader.doubt("the node stopped during " + work));
        last.unsettled()
                .filter(key -> KeyKind.of(key) == KeyKind.USER)
                .forEach(key ->
                        losses.accept("the last write of " + Key.decode(key) + " is left out, but may have committed"));
        return reader.newest;
    }
}
