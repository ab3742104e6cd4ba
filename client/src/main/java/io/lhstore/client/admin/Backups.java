package io.lhstore.client.admin;

import io.lhstore.client.Gap;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.KeyGap;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Backup and restore by all nodes at once, at {@code s3://BUCKET/PATH} or at {@code file:///PATH} for a folder that
 * every node sees. A call blocks until the end, survives the loss of nodes, and needs the admin certificate under TLS.
 * If its process ends, a backup stops within seconds. It is immutable: each option returns a changed copy.
 *
 * <pre>{@code
 * store.admin().backups().reporting(System.out::println).save("s3://backups/monday");
 * }</pre>
 */
public final class Backups {
    /**
     * How far the work is, or at its end what it did.
     *
     * @param timestamp the backup's
     * @param bytes of keys and values, as they are stored
     * @param checking a restore or an incremental backup is reading every file of the chain, and has copied nothing yet
     * @param gaps what the backup lacks; known only at the end. It is whole only if this is empty.
     * @param warnings the nodes whose share others had to do, each with the reason; known only at the end
     * @param repeated an earlier call had finished this restore, and this one loaded nothing
     * @param links how many backups its chain has, which is 1 for a full backup; known only at the end
     * @param chain at a backup's end, the hold that lets another follow it
     */
    public record Progress(
            long timestamp,
            long keys,
            long bytes,
            int partsDone,
            int parts,
            boolean checking,
            List<Gap> gaps,
            List<String> warnings,
            boolean repeated,
            int links,
            Optional<Holds.Hold> chain) {}

    /** Where the work is directed from. */
    public interface Director {
        ErrandState run(Errand errand, Consumer<ErrandState> progress);
    }

    /** A weekly backup can follow the last one, also if it is a day late. */
    public static final Duration DEFAULT_CHAIN_TIME = Duration.ofDays(8);

    private final Director director;
    private final Errand options;
    private final boolean allowsDeletedKeys;
    private final Consumer<Progress> listener;

    /** Applications get theirs from {@link Admin#backups}. */
    public Backups(Director director) {
        this(
                director,
                Errand.newBuilder()
                        .setBackup(Errand.Backup.newBuilder().setChainMillis(DEFAULT_CHAIN_TIME.toMillis()))
                        .build(),
                false,
                progress -> {});
    }

    private Backups(Director director, Errand options, boolean allowsDeletedKeys, Consumer<Progress> listener) {
        this.allowsDeletedKeys = allowsDeletedKeys;
        this.director = director;
        this.options = options;
        this.listener = listener;
    }

    /** Finishes the backup that was interrupted, in place of refusing what it left behind. */
    public Backups resuming(boolean resume) {
        return new Backups(director, options.toBuilder().setResume(resume).build(), allowsDeletedKeys, listener);
    }

    /** Lets a backup go on without the buckets that have no quorum, and a restore take such a backup. */
    public Backups skippingUnavailable(boolean skip) {
        return new Backups(
                director, options.toBuilder().setSkipUnavailable(skip).build(), allowsDeletedKeys, listener);
    }

    /** Lets a refill take a backup that can't say which of its keys a deletion has taken since. Those come back. */
    public Backups allowingDeletedKeys(boolean allow) {
        return new Backups(director, options, allow, listener);
    }

    /**
     * Makes a backup incremental: it has only what was written or deleted since the one at that URL, which must be this
     * cluster's, whole, and the newest of its chain. A restore of it reads the whole chain.
     */
    public Backups since(String url) {
        if (url.isEmpty()) {
            throw new IllegalArgumentException("an incremental backup needs the URL of an earlier one");
        }
        return with(options.getBackup().toBuilder().setSince(url));
    }

    /** Sets how long a backup waits for the next link of its chain. With zero, none can follow it. */
    public Backups chainingFor(Duration time) {
        if (time.isNegative() || time.toDays() > 365) {
            throw new IllegalArgumentException("a chain can wait for up to a year");
        }
        return with(options.getBackup().toBuilder().setChainMillis(time.toMillis()));
    }

    private Backups with(Errand.Backup.Builder backup) {
        return new Backups(director, options.toBuilder().setBackup(backup).build(), allowsDeletedKeys, listener);
    }

    /** The listener is called several times a second, on the caller's thread. To stop the work, it may throw. */
    public Backups reporting(Consumer<Progress> listener) {
        return new Backups(director, options, allowsDeletedKeys, listener);
    }

    /** Copies the newest snapshot to a place that is empty. */
    public Progress save(String url) {
        return save(url, options.getBackup().toBuilder());
    }

    /** Copies an earlier snapshot. */
    public Progress save(String url, long timestamp) {
        return save(url, options.getBackup().toBuilder().setTimestamp(valid(timestamp)));
    }

    private Progress save(String url, Errand.Backup.Builder backup) {
        if (options.getSkipUnavailable() && !backup.getSince().isEmpty()) {
            throw new IllegalArgumentException(
                    "an incremental backup can't skip buckets, since their keys would restore with old values");
        }
        return run(url, options.toBuilder().setBackup(backup));
    }

    /** Reads every byte of the backup and its chain, and throws if it is damaged or unfinished. The result has its gaps. */
    public Progress check(String url) {
        return run(
                url, options.toBuilder().setRestore(Errand.Restore.newBuilder().setOnlyCheck(true)));
    }

    /**
     * Checks the backup, and loads it into this cluster, which must be empty and may be of any size. The cluster serves no
     * key until the end, and goes on if this process dies. A second call joins the first.
     */
    public Progress restore(String url) {
        return run(url, options.toBuilder().setRestore(Errand.Restore.getDefaultInstance()));
    }

    /** The same for the last point at or before that timestamp, of a continuous backup or of a chain. */
    public Progress restore(String url, long timestamp) {
        return run(url, options.toBuilder().setRestore(to(timestamp)));
    }

    /** Checks what {@link #restore(String, long)} would read. */
    public Progress check(String url, long timestamp) {
        return run(url, options.toBuilder().setRestore(to(timestamp).setOnlyCheck(true)));
    }

    /** Restores the last point that was taken at or before that time. */
    public Progress restore(String url, Instant time) {
        return run(url, options.toBuilder().setRestore(to(time)));
    }

    /** Checks what {@link #restore(String, Instant)} would read. */
    public Progress check(String url, Instant time) {
        return run(url, options.toBuilder().setRestore(to(time).setOnlyCheck(true)));
    }

    private static Errand.Restore.Builder to(Instant time) {
        long millis = TimeUnit.MILLISECONDS.convert(Duration.between(Instant.EPOCH, time));
        if (millis <= 0) {
            throw new IllegalArgumentException(time + " is before the first timestamp, which is in 1970");
        }
        return to(Timestamps.ofMillis(millis) + Timestamps.ofMillis(1) - 1).setToMillis(millis);
    }

    private static Errand.Restore.Builder to(long timestamp) {
        return Errand.Restore.newBuilder().setTo(valid(timestamp));
    }

    private static long valid(long timestamp) {
        if (timestamp <= 0) {
            throw new IllegalArgumentException(timestamp + " is not a timestamp");
        }
        return timestamp;
    }

    /** Fills ranges that {@linkplain Restores#awaiting await their data} from a backup of this cluster, and opens them. */
    public Progress refill(String url, List<Range> ranges) {
        return refill(url, ranges, Errand.Restore.newBuilder());
    }

    /** Throws if {@link #refill} would refuse the backup. It changes nothing, and needs no quorum, so it knows only the last few deletions. */
    public Progress checkRefill(String url, List<Range> ranges) {
        return refill(url, ranges, Errand.Restore.newBuilder().setOnlyCheck(true));
    }

    private Progress refill(String url, List<Range> ranges, Errand.Restore.Builder restore) {
        if (ranges.isEmpty()) {
            throw new IllegalArgumentException("no range to refill");
        }
        ranges.forEach(range ->
                restore.addRanges(KeyGap.newBuilder().setFirst(range.first()).setLast(range.last())));
        return run(url, options.toBuilder().setRestore(restore.setAllowDeletedKeys(allowsDeletedKeys)));
    }

    private Progress run(String url, Errand.Builder errand) {
        errand.setUrl(url).setId(new SecureRandom().nextLong());
        return progress(director.run(errand.build(), state -> listener.accept(progress(state))));
    }

    private static Progress progress(ErrandState state) {
        return new Progress(
                state.getTimestamp(),
                state.getKeys(),
                state.getBytes(),
                state.getPartsDone(),
                state.getParts(),
                state.getChecking(),
                state.getGapsList().stream().map(Gap::decode).toList(),
                List.copyOf(state.getWarningsList()),
                state.getRepeated(),
                state.getLinks(),
                Optional.of(state.getChain())
                        .filter(hold -> state.hasChain())
                        .map(hold -> new Holds.Hold(
                                hold.getName(),
                                hold.getTimestamp(),
                                Instant.ofEpochMilli(hold.getUntilMillis()),
                                true)));
    }
}
