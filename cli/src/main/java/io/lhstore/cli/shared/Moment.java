package io.lhstore.cli.shared;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.client.Store;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A snapshot as an option names it: by its timestamp, by how long ago it was, or by its date and time. */
public interface Moment {
    String FORMS = "a timestamp, so long ago (10m), or a time (2027-01-07T09:00:00Z)";

    long timestamp(Store store);

    /** For a backup, unless it is a timestamp. No cluster is asked, so "ago" goes by this machine's clock. */
    default @Nullable Instant time() {
        return null;
    }

    /** For a backup, if it has no {@link #time}. */
    default long limit() {
        return Long.MAX_VALUE;
    }

    record Exact(long limit) implements Moment {
        @Override
        public long timestamp(Store store) {
            return limit;
        }
    }

    record Timed(Moment inCluster, Instant time) implements Moment {
        @Override
        public long timestamp(Store store) {
            return inCluster.timestamp(store);
        }
    }

    final class Converter implements ITypeConverter<Moment> {
        @Override
        public Moment convert(String text) {
            try {
                if (text.matches("-?[0-9]+")) {
                    return new Exact(Long.parseLong(text));
                }
                return text.matches(".*[smhd]")
                        ? ago(text)
                        : at(OffsetDateTime.parse(text).toInstant());
            } catch (NumberFormatException | DateTimeParseException | TypeConversionException e) {
                throw new TypeConversionException("'" + text + "' is not " + FORMS);
            }
        }

        private static Moment at(Instant time) {
            return new Timed(store -> store.admin().times().at(time), time);
        }

        /** By the cluster's time, which this machine's clock need not agree with. */
        private static Moment ago(String text) {
            Duration age = new ClusterOptions.Durations().convert(text);
            return new Timed(
                    store -> store.admin().times().ago(age), Instant.now().minusMillis(age.toMillis()));
        }
    }
}
