package io.starling.server.net;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets a thread that is about to give another several tasks wake it once, after the last. A socket's loop then also sends
 * them in one write. Only its own thread may use an instance.
 */
public final class Wakes {
    private static final FastThreadLocal<Wakes> OF_THREAD = new FastThreadLocal<>();

    private final List<Runnable> due = new ArrayList<>();
    private boolean holding;

    /** Runs the wake-up now, unless this thread holds them back. */
    public static void run(Runnable wake) {
        Wakes own = OF_THREAD.getIfExists();
        if (own == null || !own.holding) {
            wake.run();
        } else if (!own.due.contains(wake)) {
            own.due.add(wake);
        }
    }

    /** The thread must not wait for another until it has called {@link #release}. */
    public void hold() {
        holding = true;
        OF_THREAD.set(this);
    }

    public void release() {
        holding = false;
        for (int i = 0; i < due.size(); i++) {
            due.get(i).run();
        }
        due.clear();
    }
}
