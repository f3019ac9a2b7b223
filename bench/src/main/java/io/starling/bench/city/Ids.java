package io.starling.bench.city;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.HexFormat;

/** Ids of 20 to 36 bytes that look random. They are the same in every run, and the first eight bytes name the object. */
public final class Ids {
    public static final int MOST_BYTES = 36;

    private static final int SCRAMBLE = 0x9E3779B1;
    private static final int UNSCRAMBLE = BigInteger.valueOf(SCRAMBLE)
            .modInverse(BigInteger.ONE.shiftLeft(32))
            .intValue();
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;

    private Ids() {}

    public static ByteString of(int object) {
        byte[] id = new byte[MOST_BYTES];
        return UnsafeByteOperations.unsafeWrap(id, 0, put(object, id, 0));
    }

    /** Writes an object's id, and returns its length. */
    public static int put(int object, byte[] target, int at) {
        long filler = Dice.roll(0, object);
        LONG.set(target, at, hex(object * SCRAMBLE));
        LONG.set(target, at + 8, hex((int) filler));
        LONG.set(target, at + 16, hex((int) (filler >>> 32)));
        LONG.set(target, at + 24, hex((int) (filler >>> 13)));
        LONG.set(target, at + MOST_BYTES - 8, hex((int) (filler >>> 22)));
        target[at + 8] = '-';
        return 20 + (int) ((filler >>> 1) % 17);
    }

    /** The eight hexadecimal digits of a number, one to a byte. */
    private static long hex(int number) {
        long digits = Integer.toUnsignedLong(number);
        digits = (digits | digits << 16) & 0x0000FFFF0000FFFFL;
        digits = (digits | digits << 8) & 0x00FF00FF00FF00FFL;
        digits = (digits | digits << 4) & 0x0F0F0F0F0F0F0F0FL;
        long letters = ((digits + 6 * EACH_BYTE) >>> 4) & EACH_BYTE;
        return digits + '0' * EACH_BYTE + ('a' - '0' - 10) * letters;
    }

    /** Returns the object with this id, or a negative number if there is none. */
    public static int objectOf(ByteString id) {
        int name = 0;
        for (int i = 0; i < Math.min(8, id.size()) && HexFormat.isHexDigit(id.byteAt(i)); i++) {
            name = name << 4 | HexFormat.fromHexDigit(id.byteAt(i));
        }
        int object = name * UNSCRAMBLE;
        return of(object).equals(id) ? object : -1;
    }
}
