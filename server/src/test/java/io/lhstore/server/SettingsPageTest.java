package io.lhstore.server;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class SettingsPageTest {
    private static final Pattern ROW = Pattern.compile("(?m)^\\| `([a-z-]+)` \\| (\\w+) ");

    @Test
    void theManualListsEverySettingWithItsDefault() throws IOException {
        Map<String, Long> listed = ROW.matcher(Files.readString(Path.of("../docs/settings.md")))
                .results()
                .collect(toMap(row -> row.group(1), row -> new Sizes().convert(row.group(2))));
        Map<String, Long> defaults = Arrays.stream(Setting.values())
                .collect(toMap(
                        setting -> setting.name().toLowerCase(Locale.ROOT).replace('_', '-'), Settings.DEFAULTS::get));
        assertThat(listed).as("docs/settings.md").containsExactlyInAnyOrderEntriesOf(defaults);
    }

    @Test
    void theManualMarksTheSettingsThatCanChangeAtOnce() throws IOException {
        assertThat(Pattern.compile("(?m)^\\| `([a-z-]+)` \\| \\w+ ‡")
                        .matcher(Files.readString(Path.of("../docs/settings.md")))
                        .results()
                        .map(row -> row.group(1)))
                .containsExactlyInAnyOrderElementsOf(Arrays.stream(Setting.values())
                        .filter(Setting::isLive)
                        .map(Setting::label)
                        .toList());
    }
}
