package io.lhstore.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.Stdout;
import io.lhstore.cli.shared.TableOption;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.Escapes;
import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.protocol.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Transactions, a statement a line. Only "commit" commits, so a script that was cut short writes nothing. */
@Command(
        name = "txn",
        description = {
            "Run transactions that are typed or piped, one statement a line.",
            "",
            TxnCommand.STATEMENTS,
            "",
            "Nothing is written before commit. `table` names the table of the statements after it. Quote words that hold spaces. Double quotes understand \\t, \\n and"
                    + " \\xNN. A line that starts with # is a comment."
        },
        footer = "  printf 'put alice 90\\nput bob 110\\ncommit\\n' | lhstore txn")
public final class TxnCommand implements Callable<Integer> {
    static final String STATEMENTS =
            "get ROW [COLUMN], put ROW [COLUMN] VALUE, delete ROW [COLUMN], list ROW [PREFIX], table NAME, commit, rollback";
    private static final Pattern BLANK_OR_COMMENT = Pattern.compile("\\s*+(#|\\z)");
    private static final byte[] EMPTY = new byte[0];

    /** With every byte escaped. */
    private static final int LONGEST_LINE = 4 * (Limits.ROW_BYTES + Limits.COLUMN_BYTES + Limits.VALUE_BYTES) + 100;

    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--serializable",
            description = "Commit only if nothing that the transaction got or listed has changed.")
    boolean serializable;

    @Mixin
    final TableOption firstTable = new TableOption();

    private final Stdout out = new Stdout();
    private @Nullable Transaction open;
    private boolean hasWrites;
    private Table table = Table.DEFAULT;
    private String lastCommit = "";

    @Override
    public Integer call() throws IOException {
        try {
            return executeAll();
        } catch (IOException e) {
            if (lastCommit.isEmpty()) {
                throw e;
            }
            return new Exit(Exit.OTHER_FAILURE, e.getMessage() + "; " + lastCommit + ", and nothing after it").report();
        }
    }

    private int executeAll() throws IOException {
        @SuppressWarnings("SystemConsoleNull") // Since Java 25 it is null again without a terminal.
        boolean typed = System.console() != null;
        // A character for each byte. A decoder that throws would drop the good lines in its buffer.
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, ISO_8859_1));
        try (Store store = cluster.connect();
                out) {
            table = firstTable.in(store);
            for (long number = 1; ; number++) {
                if (typed) {
                    out.write((open == null ? "lhstore> " : "lhstore*> ").getBytes(UTF_8));
                }
                out.flush();
                String line = readLine(in, number);
                if (line == null) {
                    if (typed) {
                        out.line("");
                        out.flush();
                    }
                    break;
                }
                try {
                    execute(store, number, decode(line));
                } catch (BadInputException | LimitExceededException e) {
                    if (!typed) {
                        throw new BadInputException(
                                "line " + number + ": " + e.getMessage() + "; this transaction was rolled back");
                    }
                    Exit.of(e).report();
                }
            }
            if (hasWrites) {
                throw new BadInputException("the input ended without commit, so this transaction was rolled back");
            }
            return Exit.DONE;
        }
    }

    private static @Nullable String readLine(BufferedReader in, long number) throws IOException {
        StringBuilder line = new StringBuilder();
        for (int c; (c = in.read()) != '\n'; line.append((char) c)) {
            if (c == '\r') {
                in.mark(1);
                if (in.read() != '\n') {
                    in.reset();
                }
                break;
            }
            if (c < 0) {
                return line.isEmpty() ? null : line.toString();
            }
            if (line.length() > LONGEST_LINE) {
                throw new BadInputException(
                        "line %d is too long: a value has at most %,d bytes; this transaction was rolled back"
                                .formatted(number, Limits.VALUE_BYTES));
            }
        }
        return line.toString();
    }

    private static String decode(String line) {
        ByteString bytes = ByteString.copyFrom(line, ISO_8859_1);
        if (!bytes.isValidUtf8()) {
            throw new BadInputException("it is not UTF-8: write such bytes as \"\\xNN\"");
        }
        // Each of the scripts that were joined may begin with a byte-order mark.
        return bytes.toStringUtf8().replaceFirst("^\uFEFF+", "");
    }

    private void execute(Store store, long number, String line) throws IOException {
        if (BLANK_OR_COMMENT.matcher(line).lookingAt()) {
            return;
        }
        List<byte[]> words = Escapes.words(line);
        List<byte[]> arguments = words.subList(1, words.size());
        int count = arguments.size();
        switch (new String(words.getFirst(), UTF_8) + "/" + count) {
            case "get/1", "get/2" -> {
                Optional<byte[]> value = transaction(store).get(key(arguments));
                out.line(value.map(Escapes::escape).orElse("(not found)"));
            }
            case "put/2", "put/3" -> {
                transaction(store).put(key(arguments.subList(0, count - 1)), arguments.getLast());
                hasWrites = true;
            }
            case "delete/1", "delete/2" -> {
                transaction(store).delete(key(arguments));
                hasWrites = true;
            }
            case "list/1", "list/2" -> list(store, key(arguments));
            case "table/1" -> use(store, new String(arguments.getFirst(), UTF_8));
            case "commit/0" -> {
                String committed = "committed at " + finish(store).commit();
                lastCommit = "line " + number + " " + committed;
                out.line(committed);
            }
            case "rollback/0" -> {
                finish(store).rollback();
                out.line("rolled back");
            }
            default ->
                throw new BadInputException("expected one of: " + STATEMENTS + " (quote words that hold spaces)");
        }
    }

    private void use(Store store, String name) {
        try {
            table = store.table(name);
        } catch (RefusedException | IllegalArgumentException e) {
            throw new BadInputException(String.valueOf(e.getMessage()));
        }
    }

    private void list(Store store, Key prefix) throws IOException {
        try (Stream<Entry> stream =
                transaction(store).list(table, prefix.row(), Columns.startingWith(prefix.column()))) {
            for (Iterator<Entry> entries = stream.iterator(); entries.hasNext(); ) {
                Entry entry = entries.next();
                out.fields(entry.key().column(), entry.value());
            }
        }
    }

    private Transaction transaction(Store store) {
        if (open == null) {
            open = store.begin(serializable ? Isolation.SERIALIZABLE : Isolation.SNAPSHOT);
        }
        return open;
    }

    private Transaction finish(Store store) {
        Transaction transaction = transaction(store);
        open = null;
        hasWrites = false;
        return transaction;
    }

    private Key key(List<byte[]> words) {
        return table.key(words.getFirst(), words.size() == 2 ? words.get(1) : EMPTY);
    }
}
