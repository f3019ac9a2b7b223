package io.starling.server.runtime;

import io.starling.cluster.wire.Envelope;
import io.starling.server.transport.FramePool;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Iterator;

/** The pool's arrays that one actor has lately got messages in. It keeps none alive, since an actor need not give them back. */
final class Loans {
    private static final int MOST = 512;

    private final FramePool pool;
    private final ArrayDeque<Loan> loans = new ArrayDeque<>();

    private record Loan(WeakReference<Envelope> message, WeakReference<byte[]> array) {}

    Loans(FramePool pool) {
        this.pool = pool;
    }

    void add(Envelope message, byte[] array) {
        if (FramePool.keeps(array.length)) {
            while (!loans.isEmpty()
                    && (loans.size() >= MOST || loans.getFirst().message.refersTo(null))) {
                loans.removeFirst();
            }
            loans.addLast(new Loan(new WeakReference<>(message), new WeakReference<>(array)));
        }
    }

    void end(Envelope message) {
        for (Iterator<Loan> older = loans.descendingIterator(); older.hasNext(); ) {
            Loan loan = older.next();
            if (loan.message.refersTo(message)) {
                older.remove();
                byte[] array = loan.array.get();
                if (array != null) {
                    pool.give(array);
                }
                return;
            }
        }
    }
}
