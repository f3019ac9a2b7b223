package io.starling.cluster.shards;

/** The ledger's fixed division by id. It is part of the disk format. */
public final class Shards {
    public static final int COUNT = 64;

    private Shards() {}

    /** For a number that has come in a message or a file. */
    public static boolean isValid(int shard) {
        return shard >= 0 && shard < COUNT;
    }
}
