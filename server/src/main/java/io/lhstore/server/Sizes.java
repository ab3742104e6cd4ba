package io.lhstore.server;

import io.lhstore.core.settings.Setting;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a size such as {@code 256MiB}. Units are powers of 1,024, however they are spelled. */
public final class Sizes implements ITypeConverter<Long> {
    private static final Pattern FORM = Pattern.compile("([0-9]{1,18}) ?(?:([KMGT])I?)?B?");

    @Override
    public Long convert(String text) {
        Matcher parts = FORM.matcher(text.toUpperCase(Locale.ROOT));
        if (parts.matches()) {
            long number = Long.parseLong(parts.group(1));
            int shift = parts.group(2) == null ? 0 : 10 * (1 + "KMGT".indexOf(parts.group(2)));
            if (shift < Long.numberOfLeadingZeros(number)) {
                return number << shift;
            }
        }
        throw new TypeConversionException("'" + text + "' is not a size such as 64KiB, 256MiB or 4GiB");
    }

    /** Throws {@link IllegalArgumentException} unless the setting can have that value. */
    public static long valueOf(Setting setting, String text) {
        try {
            return setting.checked(new Sizes().convert(text));
        } catch (TypeConversionException e) {
            throw new IllegalArgumentException(
                    setting.label() + " takes a whole number or a size, not '" + text + "'", e);
        }
    }
}
