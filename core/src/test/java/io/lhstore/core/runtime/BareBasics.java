package io.lhstore.core.runtime;

import io.lhstore.core.settings.Settings;
import java.util.SplittableRandom;

/** For tests in other packages that need no node. */
public final class BareBasics {
    private BareBasics() {}

    public static Basics create() {
        return new Basics(Settings.DEFAULTS, new SplittableRandom(1));
    }
}
