package io.lhstore.cli.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Any bytes on one line of a terminal, and back. Stored data can't move the cursor or fake a line. */
public final class Escapes {
    private static final Pattern WORD =
            Pattern.compile("\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|'([^']*+)'|([^\\s\"']\\S*+))(?:\\s++|$)");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(x\\p{XDigit}{2}|.)");

    /** Text that is pasted from a document has these for spaces and quotes, so its words would fall into other places. */
    private static final Pattern LOOKALIKE = Pattern.compile("\u00a0|^[“‘„]");

    private Escapes() {}

    /** Leaves printable UTF-8 as it is, and writes the rest as {@code \t \n \r \\} or {@code \xNN}. */
    public static String escape(byte[] bytes) {
        return UTF_8.decode(escapeToUtf8(bytes)).toString();
    }

    /** As {@link #escape}, without a detour through characters. */
    public static ByteBuffer escapeToUtf8(byte[] bytes) {
        ByteBuffer out = ByteBuffer.allocate(4 * bytes.length);
        for (int at = 0; at < bytes.length; ) {
            int printable = printableLength(bytes, at);
            if (printable > 0) {
                out.put(bytes, at, printable);
                at += printable;
            } else {
                putEscape(out, bytes[at++]);
            }
        }
        return out.flip();
    }

    /** Splits a line at spaces. Double quotes keep spaces and undo escapes; single quotes keep everything. */
    public static List<byte[]> words(String line) {
        List<byte[]> words = new ArrayList<>();
        Matcher word = WORD.matcher(line);
        for (int at = 0; at < line.length(); at = word.end()) {
            if (!word.region(at, line.length()).lookingAt()) {
                throw new BadInputException("the quote at column " + (at + 1) + " must be closed, and a space follow");
            }
            if (word.group(3) != null) {
                refuseLookalikes(line, word.start(3), word.end(3));
            }
            words.add(
                    word.group(1) != null
                            ? unescape(word.group(1))
                            : word.group(word.group(2) != null ? 2 : 3).getBytes(UTF_8));
        }
        return words;
    }

    private static void refuseLookalikes(String line, int start, int end) {
        Matcher found = LOOKALIKE.matcher(line).region(start, end);
        if (found.find()) {
            throw new BadInputException("the %s at column %d is ambiguous: type a plain one, or put the word in quotes"
                    .formatted(found.group().equals("\u00a0") ? "no-break space" : "curly quote", found.start() + 1));
        }
    }

    /** Undoes {@link #escape}. */
    public static byte[] unescape(String text) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(text.length());
        Matcher escape = ESCAPE.matcher(text);
        int at = 0;
        for (; escape.find(); at = escape.end()) {
            out.writeBytes(text.substring(at, escape.start()).getBytes(UTF_8));
            String code = escape.group(1);
            out.write(
                    switch (code) {
                        case "t" -> '\t';
                        case "n" -> '\n';
                        case "r" -> '\r';
                        case "\\", "\"" -> code.charAt(0);
                        case String hex when hex.length() == 3 -> HexFormat.fromHexDigits(hex, 1, 3);
                        default ->
                            throw new BadInputException(
                                    "unknown escape \\" + code + ": use \\t, \\n, \\r, \\\\, \\\" or \\xNN");
                    });
        }
        out.writeBytes(text.substring(at).getBytes(UTF_8));
        return out.toByteArray();
    }

    /** The length of the character at this place, or 0 if it is not UTF-8 or must be escaped. */
    private static int printableLength(byte[] bytes, int at) {
        byte first = bytes[at];
        if (first >= 0) {
            return Character.isISOControl(first) || first == '\\' ? 0 : 1;
        }
        int length = Integer.numberOfLeadingZeros(~first << 24);
        if (length < 2
                || at + length > bytes.length
                || !UnsafeByteOperations.unsafeWrap(bytes, at, length).isValidUtf8()) {
            return 0;
        }
        // U+0080 to U+009F are control characters too, and their second byte is their code.
        return first == (byte) 0xc2 && Character.isISOControl(bytes[at + 1] & 0xff) ? 0 : length;
    }

    private static void putEscape(ByteBuffer out, byte b) {
        out.put((byte) '\\');
        switch (b) {
            case '\t' -> out.put((byte) 't');
            case '\n' -> out.put((byte) 'n');
            case '\r' -> out.put((byte) 'r');
            case '\\' -> out.put(b);
            default ->
                out.put((byte) 'x').put((byte) HexFormat.of().toHighHexDigit(b)).put((byte)
                        HexFormat.of().toLowHexDigit(b));
        }
    }
}
