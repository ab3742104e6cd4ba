package io.lhstore.cli.shared;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Store;
import io.lhstore.protocol.Timestamps;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A snapshot as an option names it: by its timestamp, by how long ago it was, or by its date and time. */
public interface Moment {
    String FORMS = "a timestamp, so long ago (10m), or a time (2027-01-07T09:00:00Z)";

    long timestamp(Store store);

    /** The last timestamp that is not after it, for a backup. No cluster is asked, so "ago" goes by this machine's clock. */
    default long limit() {
        return Long.MAX_VALUE;
    }

    record Parsed(Moment inCluster, long limit) implements Moment {
        @Override
        public long timestamp(Store store) {
            return inCluster.timestamp(store);
        }
    }

    final class Converter implements ITypeConverter<Moment> {
        private static final Instant LAST = Instant.ofEpochMilli(Timestamps.millis(Long.MAX_VALUE));

        @Override
        public Moment convert(String text) {
            try {
                if (text.matches("-?[0-9]+")) {
                    long timestamp = Long.parseLong(text);
                    return new Parsed(_ -> timestamp, timestamp);
                }
                return text.matches(".*[smhd]")
                        ? ago(text)
                        : at(OffsetDateTime.parse(text).toInstant());
            } catch (NumberFormatException | DateTimeParseException | TypeConversionException e) {
                throw new TypeConversionException("'" + text + "' is not " + FORMS);
            }
        }

        private static Moment at(Instant time) {
            Moment inCluster = store -> {
                if (time.isAfter(LAST) || time.toEpochMilli() > Timestamps.millis(store.timestamp())) {
                    throw new BadInputException(time + " is in the future");
                }
                return ofMillis(time.toEpochMilli(), time.toString());
            };
            return new Parsed(inCluster, time.isAfter(LAST) ? Long.MAX_VALUE : endOf(time.toEpochMilli()));
        }

        /** By the cluster's time, which this machine's clock need not agree with. */
        private static Moment ago(String text) {
            long millis = new ClusterOptions.Durations().convert(text).toMillis();
            Moment inCluster = store -> millis == 0
                    ? store.timestamp()
                    : ofMillis(Timestamps.millis(store.timestamp()) - millis, text + " ago");
            return new Parsed(inCluster, endOf(System.currentTimeMillis() - millis));
        }

        private static long endOf(long millis) {
            return Timestamps.ofMillis(millis + 1) - 1;
        }

        private static long ofMillis(long millis, String name) {
            if (millis <= 0) {
                throw new BadInputException(name + " is before the first timestamp, which is in 1970");
            }
            return Timestamps.ofMillis(millis);
        }
    }
}
