package io.lhstore.protocol;

/** What bin/plants puts in front of the product's class of this name. It is in no module, and so in no jar. */
public final class Plants {
    private static final String PLANTED = System.getenv("PLANT");

    private Plants() {}

    public static boolean isOn(String name) {
        return name.equals(PLANTED);
    }
}
