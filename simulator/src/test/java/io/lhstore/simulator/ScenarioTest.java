package io.lhstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.simulator.cluster.Scenario;
import io.lhstore.simulator.world.Dice;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScenarioTest {
    @Test
    void seedsDrawEverySetting() {
        Dice dice = new Dice(new SplittableRandom(0));
        List<Settings> drawn = Stream.generate(() -> Scenario.draw(dice).settings())
                .limit(1000)
                .toList();
        assertThat(Stream.of(Setting.values())
                        .filter(setting ->
                                drawn.stream().allMatch(one -> one.get(setting) == Settings.DEFAULTS.get(setting))))
                .as("settings that Scenario never draws")
                .isEmpty();
    }
}
