package io.lhstore.bench;

import io.lhstore.client.Priority;
import io.lhstore.client.Store;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** How every client command reaches a cluster. */
public final class ClusterOptions {
    private static final Set<String> BULK_COMMANDS =
            Set.of("import", "export", "scan", "changes", "backup", "restore", "verify");

    @Option(
            names = "--cluster",
            paramLabel = "ADDRESSES",
            defaultValue = "${env:LHSTORE_CLUSTER:-127.0.0.1:7400}",
            description = "Some of the nodes, as HOST:PORT with commas. Default: LHSTORE_CLUSTER, or 127.0.0.1:7400.")
    private String addresses = "";

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            converter = Durations.class,
            description = "The deadline of each call, such as 500ms, 10s or 2m. Default: 30s.")
    private Duration timeout = Duration.ofSeconds(30);

    @Option(
            names = "--tls",
            paramLabel = "DIR",
            defaultValue = "${env:LHSTORE_TLS}",
            description = "A certificate folder made by `lhstore certs`. Default: LHSTORE_TLS.")
    private @Nullable Path tls;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "This client's name in `top` and `locks`. Default: the command's.")
    private @Nullable String name;

    @Option(
            names = "--priority",
            paramLabel = "normal|batch",
            converter = Priorities.class,
            description = "Batch work gets what others leave over. Default: batch for bulk commands.")
    private @Nullable Priority priority;

    @Spec(Spec.Target.MIXEE)
    private @Nullable CommandSpec command;

    @Option(
            names = "--coordinated",
            arity = "1",
            hidden = true,
            description =
                    "For experiments: whether a node coordinates every small transaction (true), or none (false).")
    private @Nullable Boolean coordinated;

    public Duration timeout() {
        return timeout;
    }

    public Store.Builder builder() {
        Store.Builder builder = Store.builder().addresses(addresses).timeout(timeout);
        if (command != null) {
            builder.name(command.qualifiedName("-"))
                    .priority(BULK_COMMANDS.contains(command.name()) ? Priority.BATCH : Priority.NORMAL);
        }
        Optional.ofNullable(name).ifPresent(builder::name);
        Optional.ofNullable(priority).ifPresent(builder::priority);
        if (coordinated != null) {
            builder.coordinated(coordinated);
        }
        return tls == null ? builder : builder.tls(tls);
    }

    public Optional<Path> tls() {
        return Optional.ofNullable(tls);
    }

    public Store connect() {
        return builder().connect();
    }

    static final class Priorities implements ITypeConverter<Priority> {
        @Override
        public Priority convert(String text) {
            return switch (text) {
                case "normal" -> Priority.NORMAL;
                case "batch" -> Priority.BATCH;
                default -> throw new TypeConversionException("'" + text + "' is neither normal nor batch");
            };
        }
    }

    /** For a time after which data is deleted, where a forgotten "d" must not mean seconds. */
    public static final class DurationsWithUnit implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            Duration time = new Durations().convert(text);
            if (!time.isZero() && Character.isDigit(text.charAt(text.length() - 1))) {
                throw new TypeConversionException("'" + text + "' needs a unit, as in " + text + "d or " + text + "h");
            }
            return time;
        }
    }

    /** Reads 500ms, 10s, 2m, 1h or 7d. A bare number is seconds. */
    public static final class Durations implements ITypeConverter<Duration> {
        private static final Pattern FORM = Pattern.compile("(\\d{1,9}(?:\\.\\d+)?)(ms|s|m|h|d|)");

        @Override
        public Duration convert(String text) {
            Matcher parts = FORM.matcher(text);
            if (!parts.matches()) {
                throw new TypeConversionException("'" + text + "' is not a time such as 500ms, 10s or 2m");
            }
            Duration unit = switch (parts.group(2)) {
                case "ms" -> Duration.ofMillis(1);
                case "m" -> Duration.ofMinutes(1);
                case "h" -> Duration.ofHours(1);
                case "d" -> Duration.ofDays(1);
                default -> Duration.ofSeconds(1);
            };
            return Duration.ofMillis(Math.round(Double.parseDouble(parts.group(1)) * unit.toMillis()));
        }
    }
}
