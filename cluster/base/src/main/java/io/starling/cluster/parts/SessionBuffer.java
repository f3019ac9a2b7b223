package io.starling.cluster.parts;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/**
 * Bytes that are written once, and that a session then sends and keeps where they lie. While the other end confirms
 * its messages in time, the same two arrays serve in turn, and they grow only while it does not.
 */
public final class SessionBuffer {
    private static final int GROWN_BYTES = 1 << 20;
    private static final int KEPT_BYTES = 4 * GROWN_BYTES;

    private byte[] bytes = {};
    private int taken;
    private int end;

    /** The array before this one, and the last message that may need it, or 0 once none does. */
    private byte[] former = {};

    private long formerThrough;

    /** How many bytes have been written and not taken. */
    public int size() {
        return end - taken;
    }

    /** What its arrays take on the heap. */
    public int capacity() {
        return bytes.length + former.length;
    }

    /** They stay as they are until {@link #reuse}. */
    public ByteString take() {
        ByteString view = UnsafeByteOperations.unsafeWrap(bytes, taken, size());
        taken = end;
        return view;
    }

    /** Says that nobody needs what has been taken. */
    public void reuse() {
        if (taken > 0) {
            moveTo(bytes.length > KEPT_BYTES ? new byte[size()] : bytes);
        }
    }

    /** Uses again what the session needs no more. All that has been taken must be in its messages by now, or be needless. */
    public void reuseHeard(Session session) {
        formerThrough = Math.min(formerThrough, session.numbered());
        if (session.heard() >= formerThrough) {
            formerThrough = 0;
        }
        if (session.unheardBytes() == 0) {
            reuse();
        }
    }

    /** Returns where in {@link #array} the caller must write this many bytes. */
    int extend(int length) {
        if (length > bytes.length - end) {
            int needed = 2 * size() + length + length / 8;
            boolean free = formerThrough == 0 && former.length >= Math.max(needed, bytes.length);
            int wanted = formerThrough == 0 ? bytes.length : Math.min(GROWN_BYTES, 2 * bytes.length);
            byte[] next = free ? former : new byte[Math.max(needed, Math.min(GROWN_BYTES, wanted))];
            former = bytes.length == next.length && bytes.length <= GROWN_BYTES ? bytes : new byte[0];
            formerThrough = Long.MAX_VALUE;
            moveTo(next);
        }
        end += length;
        return end - length;
    }

    byte[] array() {
        return bytes;
    }

    private void moveTo(byte[] next) {
        System.arraycopy(bytes, taken, next, 0, size());
        bytes = next;
        end = size();
        taken = 0;
    }
}
