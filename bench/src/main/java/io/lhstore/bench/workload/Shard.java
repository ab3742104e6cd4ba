package io.lhstore.bench.workload;

/** Generator {@code number} of {@code count}, from 1. All shards use the same keys. */
public record Shard(int number, int count) {
    public static final Shard ONLY = new Shard(1, 1);

    public Shard {
        if (number < 1 || number > count) {
            throw new IllegalArgumentException("a shard is I/N with I from 1 to N");
        }
    }

    public static Shard parse(String text) {
        if (!text.matches("\\d{1,9}/\\d{1,9}")) {
            throw new IllegalArgumentException("a shard is I/N, such as 2/8");
        }
        String[] parts = text.split("/", 2);
        return new Shard(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
    }

    @Override
    public String toString() {
        return number + "/" + count;
    }
}
