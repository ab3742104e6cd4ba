package io.lhstore.backup.format;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import io.lhstore.backup.archive.Archive;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The file with which a backup claims its place.
 *
 * @param job the id of the errand that began it, and so of the backup
 * @param generation the id of the cluster's last recovery. It is left out if there was none, so that 0.2.0 can take over
 * @param buckets the parts are the buckets of a file of that size, whatever splits later
 * @param parent null for a full backup
 * @param backfills null if there are none
 * @param births tell the observers from others of their names. Null if every bucket has vouched for them
 * @param zstd whether its cluster uses zstd. Its files then do too
 * @param allTables whether its writer knew tables. One that doesn't can't read this, and so can't go on without them
 * @param noticesFrom its files may have {@link Loans} from the restore points at or above this timestamp; 0 for none
 */
public record Plan(
        long job,
        long cluster,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long generation,
        long timestamp,
        int buckets,
        List<Contents.Observer> observers,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Parent parent,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        List<Backfill> backfills,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        Map<String, Long> births,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean zstd,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean allTables,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long noticesFrom) {
    public static final String FILE = "plan.json";

    public long since() {
        return parent == null ? 0 : parent.timestamp();
    }

    public static Plan read(Archive archive) throws IOException {
        try {
            return Contents.JSON.readValue(archive.readAll(FILE), Plan.class);
        } catch (JsonProcessingException e) {
            throw new DamagedBackupException(archive, FILE, "is not a backup's plan");
        }
    }
}
