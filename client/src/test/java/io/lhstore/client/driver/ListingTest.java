package io.lhstore.client.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.engine.Page;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ListingTest {
    @Example
    void aValueThatCannotBeUnpackedIsNotPassedOver() {
        List<Response.Entry> page = List.of(Response.Entry.newBuilder()
                .setKey(Key.of("row").encoded())
                .setValue(ByteString.copyFrom(new byte[] {99, 1}))
                .build());
        Supplier<Pager> pages = () -> new Pager(Stream.of(new Pager.Stretch(
                Keys.startOf(0),
                (from, limit) -> CompletableFuture.completedFuture(new Page(page, ByteString.EMPTY)))));

        for (Spliterator<?> keys :
                List.of(new Listing(pages.get(), List.of(), Scan.all()), new Changes(false, pages.get()::next))) {
            assertThatThrownBy(() -> keys.tryAdvance(key -> {})).isInstanceOf(RuntimeException.class);
            assertThatThrownBy(() -> keys.tryAdvance(key -> {})).isInstanceOf(RuntimeException.class);
        }
    }

    @Property(seed = "1", tries = 200)
    void ownWritesOverlayStoredPagesOfAnySize(@ForAll long seed) {
        Random random = new Random(seed);
        NavigableMap<ByteString, ByteString> stored = new TreeMap<>(Keys.ORDER);
        NavigableMap<ByteString, Optional<ByteString>> own = new TreeMap<>(Keys.ORDER);
        for (int i = random.nextInt(300); i > 0; i--) {
            ByteString key =
                    Key.of("r" + random.nextInt(20), "c" + random.nextInt(20)).encoded();
            ByteString value = ByteString.copyFromUtf8("v" + i);
            switch (random.nextInt(4)) {
                case 0 -> own.put(key, Optional.empty());
                case 1 -> own.put(key, Optional.of(value));
                default -> stored.put(key, value);
            }
        }
        Function<ByteString, Pager.Pages> pages = prefix -> (from, limit) -> {
            List<Response.Entry> rest = stored.tailMap(from).entrySet().stream()
                    .filter(entry -> entry.getKey().startsWith(prefix))
                    .map(entry -> Response.Entry.newBuilder()
                            .setKey(entry.getKey())
                            .setValue(ValueCodec.pack(entry.getValue()))
                            .build())
                    .toList();
            int size = random.nextInt(rest.size() + 1);
            return CompletableFuture.completedFuture(new Page(
                    rest.subList(0, size),
                    size == rest.size() ? ByteString.EMPTY : rest.get(size).getKey()));
        };
        Stream<Pager.Stretch> stretches = IntStream.range(0, 256)
                .mapToObj(first -> ByteString.copyFrom(new byte[] {(byte) first}))
                .map(prefix -> new Pager.Stretch(prefix, pages.apply(prefix)));

        Map<ByteString, ByteString> expected = new TreeMap<>(stored);
        own.forEach((key, value) -> expected.compute(key, (same, old) -> value.orElse(null)));
        assertThat(StreamSupport.stream(
                                new Listing(new Pager(stretches), List.copyOf(own.entrySet()), Scan.all()), false)
                        .toList())
                .isEqualTo(expected.entrySet().stream()
                        .map(entry -> new Entry(
                                Key.decode(entry.getKey()), entry.getValue().toByteArray()))
                        .toList());
    }
}
