package io.starling.server.api.intake;

import com.google.common.io.Closer;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The open files that a node can spare for its callers: their sockets, and what their calls open. The rest are for its disk and for
 * other nodes, since it exits if it cannot open a file of its own. Any thread may call.
 *
 * <p>Each use stops at a share of its own. So the last files go to newcomers, who hold them only while they are refused.
 */
public final class CallerFiles {
    /** The node keeps this many, but no less than a quarter of all, and no more than half. */
    private static final int KEPT = 4096;

    /** What a file is for, and the percentage in use beyond which there is none for that. */
    public enum Use {
        /** Strangers may be a tenth more. */
        PLACE(82),
        /** To wait for the first write of a caller on whom the node has hung up. */
        LINGERING(86),
        SERVED_CALLER(91),
        /** For a call that has begun. */
        CALL(93),
        NEWCOMER(100);

        private final int percent;

        Use(int percent) {
            this.percent = percent;
        }
    }

    /** That of the whole process. */
    public final long limit;

    private final long spare;
    private final AtomicInteger used = new AtomicInteger();
    private final AtomicReference<@Nullable Runnable> onFreed = new AtomicReference<>();

    public CallerFiles(long limit) {
        this.limit = limit;
        spare = limit - Math.max(limit / 4, Math.min(limit / 2, KEPT));
    }

    /** Java has raised the soft limit to the hard one by now. */
    public static CallerFiles ofProcess() {
        long limit = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : -1;
        return new CallerFiles(limit > 0 ? Math.min(limit, Integer.MAX_VALUE) : Integer.MAX_VALUE);
    }

    /**
     * Makes the kernel's table of files long enough for so many callers, by opening that many for a moment. It doubles when it is
     * full, which takes tens of milliseconds each time. Under a crowd, new connections would wait so long that results turned stale.
     */
    public void growTableFor(int callers) {
        int taken = 0;
        try (var files = Closer.create()) {
            while (taken < Math.min(callers, most(Use.PLACE) / 2) && take(Use.PLACE)) {
                taken++;
                files.register(new FileInputStream("/dev/null"));
            }
        } catch (IOException noMore) {
            // The table then grows as callers come.
        } finally {
            used.addAndGet(-taken);
            wake();
        }
    }

    public int most(Use use) {
        return (int) (spare * use.percent / 100);
    }

    /** How many callers may wait for their refusal. That leaves some files for those who are being accepted. */
    public int mostRefused() {
        return Math.max(1, (most(Use.NEWCOMER) - most(Use.CALL)) / 2);
    }

    /** For a use of a file that is counted already. */
    public boolean allows(Use use) {
        return used.get() <= most(use);
    }

    /** If it returns true, {@link #give} must follow. */
    public boolean take(Use use) {
        int most = most(use);
        return used.getAndUpdate(count -> count < most ? count + 1 : count) < most;
    }

    public void give() {
        used.decrementAndGet();
        wake();
    }

    /** Runs one task, once, when a newcomer may find a file. */
    void whenFree(Runnable task) {
        onFreed.set(task);
        if (used.get() < most(Use.NEWCOMER)) {
            wake();
        }
    }

    private void wake() {
        Runnable task = onFreed.getAndSet(null);
        if (task != null) {
            task.run();
        }
    }

    public String refusal() {
        return "this node is at its limit of " + limit + " open files; use another node";
    }
}
