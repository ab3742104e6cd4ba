package io.lhstore.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.std.StdDelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.util.StdConverter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.HdrHistogram.Histogram;

/** Records, with their histograms, as gzipped JSON. */
public final class Packed {
    private static final ObjectMapper JSON = new ObjectMapper()
            .registerModule(new SimpleModule()
                    .addSerializer(Histogram.class, new StdDelegatingSerializer(new ToBytes()))
                    .addDeserializer(Histogram.class, new StdDelegatingDeserializer<>(new FromBytes())));

    private Packed() {}

    public static <T> T read(InputStream in, Class<T> type) throws IOException {
        return JSON.readValue(new GZIPInputStream(in), type);
    }

    /** Closes the stream. */
    public static void write(Object value, OutputStream to) throws IOException {
        try (var out = new GZIPOutputStream(to)) {
            JSON.writeValue(out, value);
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
