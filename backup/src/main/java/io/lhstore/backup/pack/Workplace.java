package io.lhstore.backup.pack;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Contents;
import io.lhstore.client.Table;
import io.lhstore.protocol.TableIds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * What a pack keeps in the backup's place. A file counts only once a <em>receipt</em> names it, and no receipt is ever
 * changed. So a machine may stop at any moment, and goes on from its receipts.
 *
 * <p>Pass 0 sorts the input, and the later ones merge. Each machine has a folder for each pass, which goes when the
 * next pass has ended. Its last receipt of a pass is for all to read, and stays, so that a command that is run again
 * knows its own work.
 */
record Workplace(Archive backup, Terms terms, int machine) {
    private static final String TERMS = "pack.terms";
    private static final String FOLDER = "pack";

    /** After a table's name, which has no space. */
    private static final String ORDERED = " ordered";

    private static final int CRC_DIGITS = 8;

    /** Begins a pack in an empty place, or joins the one that is there. */
    static Workplace open(Archive backup, Terms proposed, int machine) throws IOException {
        backup.create();
        if (backup.list().stream().allMatch(name -> name.startsWith(TERMS))) {
            backup.claim(TERMS, encode(proposed));
        } else if (!backup.list().contains(TERMS)) {
            throw new IllegalArgumentException(backup + " is not empty: a pack needs a new or empty place");
        }
        Terms terms = read(backup, TERMS, Terms.class);
        if (terms.machines() != proposed.machines()) {
            throw new IllegalArgumentException("%s is not empty: a pack for %d %s was begun there"
                    .formatted(backup, terms.machines(), terms.machines() == 1 ? "machine" : "machines"));
        }
        Workplace place = new Workplace(backup, terms, machine);
        place.shared().create();
        return place;
    }

    /** Every machine gets the same for one name. */
    Table table(String name, boolean ordered) throws IOException {
        if (name.equals(Table.DEFAULT.name())) {
            return Table.DEFAULT;
        }
        for (int number = 0; ; number++) {
            String file = "table-" + number + ".name";
            shared().claim(file, encode(name + (ordered ? ORDERED : "")));
            String claimed = read(shared(), file, String.class);
            if (claimed.equals(name + (ordered ? ORDERED : ""))) {
                long id = terms.firstTable() + number;
                return new Table(name, ordered ? TableIds.ordered(id) : id);
            } else if (claimed.equals(name + (ordered ? "" : ORDERED))) {
                throw new IllegalArgumentException(
                        "give --ordered for the table " + name + " on all machines, or on none");
            }
        }
    }

    Archive shared() {
        return backup.child(FOLDER);
    }

    Archive folder(String name) {
        return shared().child(name);
    }

    String ownFolder(int pass) {
        return stem(pass, machine);
    }

    static String lastReceipt(int pass, int machine) {
        return stem(pass, machine) + ".done";
    }

    private static String stem(int pass, int machine) {
        return "pass-" + pass + "-machine-" + machine;
    }

    void record(Archive folder, String name, Object receipt) throws IOException {
        byte[] text = encode(receipt);
        if (!folder.claim(name, text) && !Arrays.equals(folder.readAll(name), text)) {
            throw new IllegalArgumentException(
                    "another command is packing into %s as machine %d".formatted(backup, machine));
        }
    }

    /** JSON, and then its CRC-32C. */
    private static byte[] encode(Object receipt) throws JsonProcessingException {
        return withCrc(Contents.JSON.writeValueAsBytes(receipt));
    }

    private static byte[] withCrc(byte[] json) {
        CRC32C crc = new CRC32C();
        crc.update(json);
        ByteBuffer text = ByteBuffer.allocate(json.length + CRC_DIGITS).put(json);
        HexFormat.of().toHexDigits((int) crc.getValue()).chars().forEach(digit -> text.put((byte) digit));
        return text.array();
    }

    static <T> T read(Archive folder, String name, Class<T> type) throws IOException {
        byte[] text = folder.readAll(name);
        byte[] json = Arrays.copyOf(text, Math.max(0, text.length - CRC_DIGITS));
        if (!Arrays.equals(withCrc(json), text)) {
            throw damaged(folder, name);
        }
        return Contents.JSON.readValue(json, type);
    }

    static IllegalArgumentException damaged(Archive folder, String name) {
        return new IllegalArgumentException(folder + "/" + name + " is damaged: pack again into a new place");
    }
}
