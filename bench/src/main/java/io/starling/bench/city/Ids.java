package io.starling.bench.city;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.bench.plan.Traits.IdForm;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** The objects' ids. Eight hexadecimal digits name the object: the first, or in a numbered id the last. */
public final class Ids {
    public static final int MOST_BYTES = 64;

    private static final int NAME_BYTES = 8;
    private static final byte[] COMMON_TEXT =
            "urn:kestrel:mobility:production:telematics:unit:vehicle-00000000".getBytes(StandardCharsets.US_ASCII);

    private static final int SCRAMBLE = 0x9E3779B1;
    private static final int UNSCRAMBLE = BigInteger.valueOf(SCRAMBLE)
            .modInverse(BigInteger.ONE.shiftLeft(32))
            .intValue();
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;

    private final IdForm form;
    private final int firstName;

    Ids(IdForm form, int firstName) {
        this.form = form;
        this.firstName = firstName;
    }

    public ByteString of(int object) {
        byte[] id = new byte[MOST_BYTES];
        return UnsafeByteOperations.unsafeWrap(id, 0, put(object, id, 0));
    }

    public String text(int object) {
        return of(object).toStringUtf8();
    }

    /** Writes an object's id, and returns its length. It may overwrite {@link #MOST_BYTES} bytes. */
    public int put(int object, byte[] target, int at) {
        long filler = Dice.roll(0, object);
        int length = form.leastBytes() + (int) ((filler >>> 1) % (form.mostBytes() - form.leastBytes() + 1));
        if (form.numbered()) {
            System.arraycopy(COMMON_TEXT, 0, target, at, length - NAME_BYTES);
            LONG.set(target, at + length - NAME_BYTES, hex(firstName + object));
            return length;
        }
        LONG.set(target, at, hex((firstName + object) * SCRAMBLE));
        LONG.set(target, at + 8, hex((int) filler));
        LONG.set(target, at + 16, hex((int) (filler >>> 32)));
        LONG.set(target, at + 24, hex((int) (filler >>> 13)));
        for (int from = 28; from < length; from += 8) {
            LONG.set(target, at + Math.min(from, MOST_BYTES - 8), hex((int) (filler >>> (from - 6))));
        }
        target[at + NAME_BYTES] = '-';
        return length;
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
    public int objectOf(ByteString id) {
        int start = form.numbered() ? Math.max(0, id.size() - NAME_BYTES) : 0;
        int name = 0;
        for (int i = start; i < Math.min(start + NAME_BYTES, id.size()) && HexFormat.isHexDigit(id.byteAt(i)); i++) {
            name = name << 4 | HexFormat.fromHexDigit(id.byteAt(i));
        }
        int object = (form.numbered() ? name : name * UNSCRAMBLE) - firstName;
        return of(object).equals(id) ? object : -1;
    }
}
