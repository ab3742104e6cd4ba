package io.lhstore.lab.fleet;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Who has the machines for some seconds, and at what rate.
 *
 * @param paused whether the last storage machine stutters
 * @param gapMillis the floor's least time between two writes to a connection
 */
record Turn(Who who, int rate, boolean paused, int gapMillis) {
    enum Who {
        STORE,
        FLOOR,
        /** Nobody, so that another cluster on the same machines can. */
        REST
    }

    static final class Parser implements ITypeConverter<Turn> {
        private static final Pattern FORM =
                Pattern.compile("(store|floor):([1-9]\\d{0,7})(:paused)?(?::gap([1-9]\\d?))?");

        @Override
        public Turn convert(String text) {
            if (text.equals("rest")) {
                return new Turn(Who.REST, 0, false, 0);
            }
            Matcher parts = FORM.matcher(text);
            if (!parts.matches() || (parts.group(1).equals("store") && parts.group(4) != null)) {
                throw new TypeConversionException(
                        "a turn is store:RATE[:paused], floor:RATE[:paused][:gapMILLIS] or rest, and not " + text);
            }
            return new Turn(
                    Who.valueOf(parts.group(1).toUpperCase(Locale.ROOT)),
                    Integer.parseInt(parts.group(2)),
                    parts.group(3) != null,
                    parts.group(4) == null ? 0 : Integer.parseInt(parts.group(4)));
        }
    }

    static Turn ofStore(int rate) {
        return new Turn(Who.STORE, rate, false, 0);
    }

    boolean hasFloorIn(Turn other) {
        return other.who == Who.FLOOR && other.rate == rate && other.paused == paused;
    }

    @Override
    public String toString() {
        return who.name().toLowerCase(Locale.ROOT)
                + (who == Who.REST ? "" : ":" + rate)
                + (paused ? ":paused" : "")
                + (gapMillis > 0 ? ":gap" + gapMillis : "");
    }
}
