package io.starling.model;

import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Checks and orders texts where they lie, without making strings of them. */
public final class Utf8 {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long HIGH_BITS = 0x8080808080808080L;

    private Utf8() {}

    public static boolean isValid(byte[] text, int from, int to) {
        return isAscii(text, from, to)
                || UnsafeByteOperations.unsafeWrap(text, from, to - from).isValidUtf8();
    }

    /** Orders two valid texts as {@link String#compareTo} does. */
    static int compare(byte[] text, int from, int to, int otherFrom, int otherTo) {
        int at = text[from] != text[otherFrom] ? 0 : Arrays.mismatch(text, from, to, text, otherFrom, otherTo);
        if (at < 0 || from + at == to || otherFrom + at == otherTo) {
            return (to - from) - (otherTo - otherFrom);
        }
        return rank(text[from + at]) - rank(text[otherFrom + at]);
    }

    /** In a string, the characters from U+E000 to U+FFFF come after the surrogates of all higher ones. */
    private static int rank(byte first) {
        int value = Byte.toUnsignedInt(first);
        return value == 0xEE || value == 0xEF ? value + 0x10 : value;
    }

    private static long word(byte[] text, int at) {
        return (long) WORD.get(text, at);
    }

    static boolean isAscii(byte[] text, int from, int to) {
        long allBits = 0;
        if (to - from < Long.BYTES && to > from && to >= Long.BYTES) {
            allBits = word(text, to - Long.BYTES) >>> (Long.SIZE - Byte.SIZE * (to - from));
        } else if (to - from < Long.BYTES) {
            for (int at = from; at < to; at++) {
                allBits |= text[at];
            }
        } else {
            // Five words that may overlap cover most ids without a loop, whose end would be guessed wrong.
            int last = to - Long.BYTES;
            allBits = word(text, from)
                    | word(text, Math.min(from + 8, last))
                    | word(text, Math.min(from + 16, last))
                    | word(text, Math.min(from + 24, last))
                    | word(text, last);
            for (int at = from + 32; at < last; at += Long.BYTES) {
                allBits |= word(text, at);
            }
        }
        return (allBits & HIGH_BITS) == 0;
    }
}
