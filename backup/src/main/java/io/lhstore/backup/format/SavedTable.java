package io.lhstore.backup.format;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.wire.TableEntry;
import io.lhstore.protocol.wire.TableRef;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A table in a manifest or a plan.
 *
 * @param id in hexadecimal
 * @param created as in the cluster's catalog, as is {@code dropped}. The backup may have some keys of a dropped table,
 *     which the restored cluster goes on to delete
 */
public record SavedTable(
        String name,
        String id,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long created,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long dropped) {
    public static SavedTable of(TableEntry table) {
        return new SavedTable(table.getName(), TableIds.text(table.getId()), table.getCreated(), table.getDropped());
    }

    /** Null for the default table. */
    static @Nullable SavedTable of(TableRef table) {
        return table.getId() == TableIds.DEFAULT
                ? null
                : new SavedTable(table.getName(), TableIds.text(table.getId()), 0, 0);
    }

    public TableEntry entry() {
        return TableEntry.newBuilder()
                .setName(name)
                .setId(ref().getId())
                .setCreated(created)
                .setDropped(dropped)
                .build();
    }

    public TableRef ref() {
        return TableRef.newBuilder()
                .setName(name)
                .setId(HexFormat.fromHexDigitsToLong(id))
                .build();
    }
}
