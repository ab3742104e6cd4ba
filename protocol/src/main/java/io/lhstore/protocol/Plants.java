package io.lhstore.protocol;

/**
 * Switches for planted bugs, which show that the tests can fail. Each breaks one rule, and {@code simulator/plants/NAME.switch}
 * says which. Code that takes over a rule takes its switch along.
 *
 * <p>No setting, property or variable reaches this class, so in a release they are all off, and compiled code has no trace
 * of them. Only {@code bin/plants} puts another class in its place. See journal/plants-as-switches.md.
 */
public final class Plants {
    private Plants() {}

    /** The name must be a literal, for {@code bin/lint} to find. */
    public static boolean isOn(String name) {
        return false;
    }
}
