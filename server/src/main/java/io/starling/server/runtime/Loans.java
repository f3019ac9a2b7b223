package io.starling.server.runtime;

import io.starling.cluster.wire.Envelope;
import io.starling.server.transport.FramePool;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.lang.ref.WeakReference;

/** The pool's arrays that one actor has lately got messages in. It keeps none alive, since an actor need not give them back. */
final class Loans {
    /** More than a ledger node keeps for a copy that is away. */
    private static final int MOST = 8192;

    private final FramePool pool;

    /** By the message's identity hash. Of two with the same, one array is left to the collector. */
    private final Int2ObjectLinkedOpenHashMap<Loan> loans = new Int2ObjectLinkedOpenHashMap<>();

    private record Loan(WeakReference<Envelope> message, WeakReference<byte[]> array) {}

    Loans(FramePool pool) {
        this.pool = pool;
    }

    void add(Envelope message, byte[] array) {
        if (FramePool.keeps(array.length)) {
            while (!loans.isEmpty()
                    && (loans.size() >= MOST
                            || loans.get(loans.firstIntKey()).message.refersTo(null))) {
                loans.removeFirst();
            }
            loans.put(
                    System.identityHashCode(message),
                    new Loan(new WeakReference<>(message), new WeakReference<>(array)));
        }
    }

    void end(Envelope message) {
        int key = System.identityHashCode(message);
        Loan loan = loans.get(key);
        if (loan != null && loan.message.refersTo(message)) {
            loans.remove(key);
            byte[] array = loan.array.get();
            if (array != null) {
                pool.give(array);
            }
        }
    }
}
