package io.lhstore.storage.lookup;

/** Where a block lies in its table, with its trailer. */
record Extent(int start, int end) {
    int bytes() {
        return end - start;
    }
}
