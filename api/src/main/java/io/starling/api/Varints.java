package io.starling.api;

/** Protobuf's variable-length numbers, for encoders that fill an array themselves. */
public final class Varints {
    private Varints() {}

    /** Writes an unsigned number, in ten bytes at most, and returns where it ends. */
    public static int put(byte[] bytes, int start, long value) {
        int at = start;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[at++] = (byte) (rest | 0x80);
        }
        bytes[at] = (byte) rest;
        return at + 1;
    }
}
