package io.lhstore.cli.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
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

    private Escapes() {}

    /** Leaves printable UTF-8 as it is, and writes the rest as {@code \t \n \r \\} or {@code \xNN}. */
    public static String escape(byte[] bytes) {
        StringBuilder out = new StringBuilder(bytes.length);
        CharsetDecoder decoder = UTF_8.newDecoder();
        ByteBuffer rest = ByteBuffer.wrap(bytes);
        CharBuffer decoded = CharBuffer.allocate(bytes.length);
        while (rest.hasRemaining()) {
            CoderResult result = decoder.decode(rest, decoded.clear(), true);
            for (decoded.flip(); decoded.hasRemaining(); ) {
                append(out, decoded.get());
            }
            if (result.isError()) {
                appendHex(out, rest.get());
            }
        }
        return out.toString();
    }

    /** Splits a line at spaces. Double quotes keep spaces and undo escapes; single quotes keep everything. */
    public static List<byte[]> words(String line) {
        List<byte[]> words = new ArrayList<>();
        Matcher word = WORD.matcher(line);
        for (int at = 0; at < line.length(); at = word.end()) {
            if (!word.region(at, line.length()).lookingAt()) {
                throw new BadInputException("the quote at column " + (at + 1) + " must be closed, and a space follow");
            }
            words.add(
                    word.group(1) != null
                            ? unescape(word.group(1))
                            : word.group(word.group(2) != null ? 2 : 3).getBytes(UTF_8));
        }
        return words;
    }

    private static byte[] unescape(String text) {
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

    private static void append(StringBuilder out, char c) {
        switch (c) {
            case '\t' -> out.append("\\t");
            case '\n' -> out.append("\\n");
            case '\r' -> out.append("\\r");
            case '\\' -> out.append("\\\\");
            default -> {
                if (Character.isISOControl(c)) {
                    for (byte b : String.valueOf(c).getBytes(UTF_8)) {
                        appendHex(out, b);
                    }
                } else {
                    out.append(c);
                }
            }
        }
    }

    private static void appendHex(StringBuilder out, byte b) {
        HexFormat.of().toHexDigits(out.append("\\x"), b);
    }
}
