package io.starling.server.api.guard;

import io.starling.cluster.env.FairQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Lets so many work at a time. Those who wait stand in lines, which are served in turn. Any thread may call. */
final class Turns {
    private final FairQueue<Workers.Line, Runnable> lines = new FairQueue<>();

    private int free;
    private boolean closed;
    private volatile boolean wanted;

    Turns(int atOnce) {
        free = atOnce;
    }

    /** Once the turn has come, some thread runs {@code onTurn}, which must be quick. An {@link #end} must follow. */
    void ask(Workers.Line line, Runnable onTurn) {
        synchronized (this) {
            lines.add(line, onTurn);
        }
        serve();
    }

    void await(Workers.Line line) {
        var given = new Semaphore(0);
        ask(line, given::release);
        given.acquireUninterruptibly();
    }

    void end() {
        synchronized (this) {
            free++;
        }
        serve();
    }

    /** Whether anybody waits. */
    boolean isWanted() {
        return wanted;
    }

    /** From now on nobody waits. */
    void close() {
        synchronized (this) {
            closed = true;
        }
        serve();
    }

    private void serve() {
        for (Runnable onTurn = next(); onTurn != null; onTurn = next()) {
            onTurn.run();
        }
    }

    private synchronized @Nullable Runnable next() {
        Runnable onTurn = free > 0 || closed ? lines.poll() : null;
        free -= onTurn == null ? 0 : 1;
        wanted = !lines.isEmpty();
        return onTurn;
    }
}
