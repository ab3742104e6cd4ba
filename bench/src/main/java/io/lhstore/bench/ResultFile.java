package io.lhstore.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.std.StdDelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.util.StdConverter;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.bench.workload.Shard;
import io.lhstore.bench.workload.Stamps;
import io.lhstore.bench.workload.Workload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** One generator's whole histograms and, for the checks across generators, its commits or timestamps, as gzipped JSON. */
record ResultFile(Report report, Shard shard, @Nullable Commits commits, Stamps.@Nullable Runs timestamps) {
    private static final ObjectMapper JSON = new ObjectMapper()
            .registerModule(new SimpleModule()
                    .addSerializer(Histogram.class, new StdDelegatingSerializer(new ToBytes()))
                    .addDeserializer(Histogram.class, new StdDelegatingDeserializer<>(new FromBytes())));

    record Commits(Dataset data, int every, List<long[]> ledgers) {}

    static ResultFile of(Report report, Shard shard, Workload workload, int every) {
        return new ResultFile(
                report,
                shard,
                workload instanceof Crawl crawl
                        ? new Commits(crawl.data(), every, crawl.commits().export(every))
                        : null,
                workload instanceof Stamps stamps ? stamps.export(every) : null);
    }

    static ResultFile read(Path file) {
        try (var in = Files.newInputStream(file)) {
            return JSON.readValue(new GZIPInputStream(in), ResultFile.class);
        } catch (IOException e) {
            throw new IllegalArgumentException(file + " is not a readable result file", e);
        }
    }

    void write(Path file) throws IOException {
        try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
            JSON.writeValue(out, this);
        }
    }

    private static final class ToBytes extends StdConverter<Histogram, byte[]> {
        @Override
        public byte[] convert(Histogram histogram) {
            var buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int length = histogram.encodeIntoByteBuffer(buffer);
            return Arrays.copyOf(buffer.array(), length);
        }
    }

    private static final class FromBytes extends StdConverter<byte[], Histogram> {
        @Override
        public Histogram convert(byte[] bytes) {
            return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), 0);
        }
    }
}
