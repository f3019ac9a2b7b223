package io.starling.cluster.queries.plans;

import io.starling.api.ChangeBuffer;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The members that a merge's reader holds and that have left their part, perhaps for another. Each is its key and its id,
 * since the key alone may come back as another object's.
 */
final class Departures {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] members = ByteArrays.EMPTY_ARRAY;
    private int end;

    boolean isEmpty() {
        return end == 0;
    }

    long fetch() {
        return end;
    }

    int bytes() {
        return members.length;
    }

    void clear() {
        end = 0;
    }

    /** The id begins with the byte for its length. */
    void add(int key, byte[] id, int idAt, int idBytes) {
        members = ByteArrays.grow(members, end + Integer.BYTES + idBytes);
        INTS.set(members, end, key);
        System.arraycopy(id, idAt, members, end + Integer.BYTES, idBytes);
        end += Integer.BYTES + idBytes;
    }

    /** Returns whether this very object had departed. If another with its key had, the change says that it is replaced. */
    boolean takeBack(int key, byte[] id, int idAt, int idBytes, ChangeBuffer change) {
        for (int at = 0; at < end; at = after(at)) {
            if ((int) INTS.get(members, at) == key) {
                int next = after(at);
                boolean same = Arrays.equals(members, at + Integer.BYTES, next, id, idAt, idAt + idBytes);
                System.arraycopy(members, next, members, at, end - next);
                end -= next - at;
                if (!same) {
                    change.left(key, true);
                }
                return same;
            }
        }
        return false;
    }

    /** Says that all of them have left. */
    void moveTo(ChangeBuffer change) {
        for (int at = 0; at < end; at = after(at)) {
            change.left((int) INTS.get(members, at));
        }
        clear();
    }

    private int after(int at) {
        return at + Integer.BYTES + 1 + Byte.toUnsignedInt(members[at + Integer.BYTES]);
    }
}
