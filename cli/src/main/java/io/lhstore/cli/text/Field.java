package io.lhstore.cli.text;

import io.lhstore.protocol.Limits;

/** The parts of a JSON line. Each has one name for text and one for other bytes. */
enum Field {
    ROW("row", Limits.ROW_BYTES),
    COLUMN("column", Limits.COLUMN_BYTES),
    VALUE("value", Limits.VALUE_BYTES);

    final String text;
    final String base64;
    final int limit;

    Field(String text, int limit) {
        this.text = text;
        this.base64 = text + "Base64";
        this.limit = limit;
    }

    static Field named(String name) {
        for (Field field : values()) {
            if (field.text.equals(name) || field.base64.equals(name)) {
                return field;
            }
        }
        throw new BadInputException("unknown field \"" + name
                + "\": the fields are row, column and value, or rowBase64, columnBase64 and valueBase64");
    }
}
