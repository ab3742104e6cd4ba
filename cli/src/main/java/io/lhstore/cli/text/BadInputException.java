package io.lhstore.cli.text;

/** Something that the user typed or supplied is wrong. The message says what, and is shown as it is. */
public final class BadInputException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public BadInputException(String message) {
        super(message);
    }
}
