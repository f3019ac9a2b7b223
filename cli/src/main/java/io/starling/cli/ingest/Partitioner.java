package io.starling.cli.ingest;

import com.google.common.hash.Hashing;
import org.apache.kafka.common.utils.Utils;

/** The ways in which the usual producers choose a key's partition, unless they are told another. */
enum Partitioner {
    /** Kafka's own producer. */
    MURMUR2,

    /** librdkafka, and the clients that are built on it. */
    CRC32,

    /** Go's Sarama. */
    FNV1A;

    private static final int FNV_BASIS = 0x811c9dc5;
    private static final int FNV_PRIME = 0x01000193;

    int partitionOf(byte[] key, int width) {
        return switch (this) {
            case MURMUR2 -> Utils.toPositive(Utils.murmur2(key)) % width;
            case CRC32 ->
                Integer.remainderUnsigned(Hashing.crc32().hashBytes(key).asInt(), width);
            case FNV1A -> Math.abs(fnv1a(key) % width);
        };
    }

    private static int fnv1a(byte[] key) {
        int hash = FNV_BASIS;
        for (byte each : key) {
            hash = (hash ^ Byte.toUnsignedInt(each)) * FNV_PRIME;
        }
        return hash;
    }
}
