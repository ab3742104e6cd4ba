package io.lhstore.core.settings;

import java.util.EnumMap;

/** An immutable value for each {@link Setting}. */
public final class Settings {
    public static final Settings DEFAULTS = new Settings(new EnumMap<>(Setting.class));

    private final EnumMap<Setting, Long> changed;

    private Settings(EnumMap<Setting, Long> changed) {
        this.changed = changed;
    }

    public Settings with(Setting setting, long value) {
        EnumMap<Setting, Long> copy = new EnumMap<>(changed);
        copy.put(setting, value);
        return new Settings(copy);
    }

    public Settings atMost(Setting setting, long limit) {
        return with(setting, Math.min(get(setting), limit));
    }

    public long get(Setting setting) {
        Long value = changed.get(setting);
        return value == null ? setting.defaultValue : value;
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
