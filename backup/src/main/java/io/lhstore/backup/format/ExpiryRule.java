package io.lhstore.backup.format;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.SweepTask;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** An expiry rule in a manifest. Its prefixes are in hexadecimal. */
public record ExpiryRule(
        String name,
        String rowPrefix,
        String columnPrefix,
        long afterMillis,
        boolean withRecipes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SavedTable table) {
    public static ExpiryRule of(SweepTask rule) {
        return new ExpiryRule(
                rule.getName(),
                HexFormat.of().formatHex(rule.getRowPrefix().toByteArray()),
                HexFormat.of().formatHex(rule.getColumnPrefix().toByteArray()),
                rule.getAfterMillis(),
                rule.getWithRecipes(),
                SavedTable.of(rule.getTable()));
    }

    public SweepTask task() {
        SweepTask.Builder task = SweepTask.newBuilder();
        return (table == null ? task : task.setTable(table.ref()))
                .setAction(SweepTask.Action.EXPIRE)
                .setName(name)
                .setRowPrefix(ByteString.fromHex(rowPrefix))
                .setColumnPrefix(ByteString.fromHex(columnPrefix))
                .setAfterMillis(afterMillis)
                .setWithRecipes(withRecipes)
                .build();
    }
}
