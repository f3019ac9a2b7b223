package io.starling.bench.city;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.math.BigInteger;
import java.util.HexFormat;

/** Ids of 20 to 36 bytes that look random. They are the same in every run, and the first eight bytes name the object. */
public final class Ids {
    private static final int SCRAMBLE = 0x9E3779B1;
    private static final int UNSCRAMBLE = BigInteger.valueOf(SCRAMBLE)
            .modInverse(BigInteger.ONE.shiftLeft(32))
            .intValue();
    private static final String DIGITS = "0123456789abcdef";

    private Ids() {}

    public static ByteString of(int object) {
        long filler = Dice.roll(0, object);
        byte[] id = new byte[20 + (int) ((filler >>> 1) % 17)];
        int name = object * SCRAMBLE;
        for (int i = 0; i < 8; i++) {
            id[i] = (byte) DIGITS.charAt((name >>> (28 - 4 * i)) & 15);
        }
        id[8] = '-';
        for (int i = 9; i < id.length; i++) {
            id[i] = (byte) DIGITS.charAt((int) Long.rotateRight(filler, 5 * i) & 15);
        }
        return UnsafeByteOperations.unsafeWrap(id);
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
