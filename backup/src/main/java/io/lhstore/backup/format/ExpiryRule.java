package io.lhstore.backup.format;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.SweepTask;
import java.util.HexFormat;

/** An expiry rule in a manifest. Its prefixes are in hexadecimal. */
public record ExpiryRule(String name, String rowPrefix, String columnPrefix, long afterMillis, boolean withRecipes) {
    public static ExpiryRule of(SweepTask rule) {
        return new ExpiryRule(
                rule.getName(),
                HexFormat.of().formatHex(rule.getRowPrefix().toByteArray()),
                HexFormat.of().formatHex(rule.getColumnPrefix().toByteArray()),
                rule.getAfterMillis(),
                rule.getWithRecipes());
    }

    public SweepTask task() {
        return SweepTask.newBuilder()
                .setAction(SweepTask.Action.EXPIRE)
                .setName(name)
                .setRowPrefix(ByteString.fromHex(rowPrefix))
                .setColumnPrefix(ByteString.fromHex(columnPrefix))
                .setAfterMillis(afterMillis)
                .setWithRecipes(withRecipes)
                .build();
    }
}
