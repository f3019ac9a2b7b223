package io.starling.server.api.guard;

import java.util.concurrent.atomic.AtomicLong;

/** The bytes that all callers together may make a node hold. Safe for any thread. */
public final class Budget {
    private static final int SMALL_ANSWER_BYTES = 16 << 10;

    private final String what;
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    /** @param what completes "the limit of 10 bytes of ..." */
    public Budget(String what, long limitBytes) {
        this.what = what;
        this.limitBytes = limitBytes;
    }

    public Account open() {
        return new Account();
    }

    /** One call's share. Closing it gives everything back, so no path out of a call can leak. */
    public final class Account {
        private long heldBytes;
        private boolean closed;

        private Account() {}

        /** Takes the bytes if there is room for them. */
        public boolean take(long bytes) {
            if (add(bytes)) {
                return true;
            }
            give(bytes);
            return false;
        }

        /** Counts bytes that are held already, and tells whether they fit. */
        public synchronized boolean add(long bytes) {
            if (closed) {
                return true;
            }
            heldBytes += bytes;
            return usedBytes.addAndGet(bytes) <= limitBytes || bytes <= 0;
        }

        /** Counts an answer that may wait for a slow reader. A small one fits even when others have used up the room. */
        public boolean addAnswer(long bytes) {
            return bytes <= SMALL_ANSWER_BYTES || take(bytes);
        }

        public void give(long bytes) {
            add(-bytes);
        }

        public synchronized void close() {
            give(heldBytes);
            closed = true;
        }

        /** Words for a caller whose bytes did not fit. */
        public String refusal() {
            return "this node is at its limit of " + limitBytes + " bytes of " + what;
        }
    }
}
