package io.lhstore.core.settings;

import io.lhstore.protocol.table.Layout;
import java.util.EnumMap;
import org.jspecify.annotations.Nullable;

/** A value for each {@link Setting}. They change only where they {@linkplain #following follow} a table. */
public final class Settings {
    public static final Settings DEFAULTS = new Settings(new EnumMap<>(Setting.class), null);

    private final EnumMap<Setting, Long> changed;
    private final @Nullable Layout cluster;

    private Settings(EnumMap<Setting, Long> changed, @Nullable Layout cluster) {
        this.cluster = cluster;
        this.changed = changed;
    }

    public Settings with(Setting setting, long value) {
        EnumMap<Setting, Long> copy = new EnumMap<>(changed);
        copy.put(setting, value);
        return new Settings(copy, cluster);
    }

    /** What that table sets at the time goes before these. For the thread that owns the table. */
    public Settings following(Layout layout) {
        return new Settings(changed, layout);
    }

    public Settings atMost(Setting setting, long limit) {
        return with(setting, Math.min(get(setting), limit));
    }

    public long get(Setting setting) {
        Long value = changed.get(setting);
        long own = value == null ? setting.defaultValue : value;
        return cluster != null && setting.isLive()
                ? cluster.parameters().getSettingsOrDefault(setting.label(), own)
                : own;
    }

    public int getInt(Setting setting) {
        return Math.toIntExact(get(setting));
    }

    public boolean isOn(Setting setting) {
        return get(setting) != 0;
    }

    @Override
    public String toString() {
        return changed.toString();
    }
}
