package io.starling.server.api.intake;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.internal.PlatformDependent;
import io.starling.cluster.env.FairQueue;
import io.starling.server.net.CpuShare;
import io.starling.server.net.Wakes;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that says, after each poll, up to when its sockets' live writes have been handed over.
 *
 * <p>What comes early in a round has to wait for the gateway's next beat anyway. So a loop that is woken often <i>rests</i>
 * until shortly before that beat: it wakes for tasks, and reads its sockets then, but does not wake for those.
 */
final class Loop extends SingleThreadIoEventLoop {
    /** The JDK takes 1,024 events from one epoll and 256 from one kqueue, its own wake-up included. */
    private static final int FULL_POLL = PlatformDependent.normalizedOs().equals("linux") ? 1023 : 255;

    /** Netty would run tasks for a second before it looked at the sockets again. */
    private static final long MOST_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Chores give way after this long. Unless newcomers wait, they get as long as the tasks took, so no crowd that leaves starves them. */
    private static final long MOST_CHORE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** In one turn, for reading connections that have brought no writes. Those that send much then wait in line. */
    private static final long MOST_PACED_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** After this much, so do those that send little, since there may be thousands. */
    private static final long MOST_CREDITED_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** In one turn, for those that wait in line. */
    private static final long MOST_LINE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** An answer that is younger than this is not worth a wake-up. */
    private static final long RECENT_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

    /** A rest ends this long before the beat, which is time to wake and to pack a round's writes. */
    private static final long LEAD_NANOS = TimeUnit.MICROSECONDS.toNanos(1200);

    /** To end a rest takes a wake-up, so it pays only after a round with this many reads. */
    private static final int LEAST_READS_TO_REST = 3;

    private record Chore(String line, Runnable task) {}

    final LongSupplier clock;
    final Allowance allowance;
    private final Set<Backlog> backlogs = new LinkedHashSet<>();
    private final Queue<Chore> newChores = PlatformDependent.newMpscQueue();
    private final FairQueue<String, Runnable> chores = new FairQueue<>();
    /** Each puts a connection among the newcomers. */
    private final Queue<Runnable> handedOver = PlatformDependent.newMpscQueue();

    private final Lines newcomers = new Lines();
    private final Lines line = new Lines();
    private final AtomicInteger connections = new AtomicInteger();
    private final Runnable waking = this::wakeNow;
    private final CpuShare cpu;
    private long turn;
    private long roundEndNanos;
    private int reads;
    private boolean readOften;
    private boolean hurried;
    private long pacedNanos;
    private long lastReadNanos;
    private @Nullable Connection lastReader;
    private boolean servingLine;
    private volatile long beatNanos;
    private volatile @Nullable Thread resting;
    private long polledNanos;
    private long mostHandedNanos;
    private volatile long handedNanos;
    private volatile long answeredTurn;
    private volatile boolean pollWanted;
    private volatile boolean flooded;

    Loop(
            IoEventLoopGroup parent,
            Executor executor,
            IoHandlerFactory handlers,
            LongSupplier clock,
            Allowance allowance) {
        super(parent, executor, handlers);
        this.clock = clock;
        this.allowance = allowance;
        polledNanos = clock.getAsLong();
        handedNanos = polledNanos;
        mostHandedNanos = polledNanos;
        beatNanos = polledNanos;
        cpu = new CpuShare(polledNanos);
    }

    /** Any thread may ask. */
    long handedNanos() {
        return handedNanos;
    }

    /** A poll that sleeps vouches only for when it began, so this ends it and has another begin. Any thread may call. */
    void pollSoon(long nowNanos) {
        if (!pollWanted && nowNanos - handedNanos >= RECENT_NANOS) {
            pollNow();
        }
    }

    void pollNow() {
        pollAgain();
        wake();
    }

    /** Keeps the next poll from sleeping. */
    void pollAgain() {
        pollWanted = true;
    }

    /** The turn that gave {@link #handedNanos}. Any thread may ask. */
    long answeredTurn() {
        return answeredTurn;
    }

    /** Up to when every socket that is not a backlog has been read. */
    long polledNanos() {
        return polledNanos;
    }

    /** The latest that the intake's time can be, as long as this connection holds the allowance. */
    long mostVouchedNanos(Connection connection) {
        return allowance.mostVouchedNanos(Math.max(mostHandedNanos, connection.openedNanos));
    }

    /** Counts the polls. */
    long turn() {
        return turn;
    }

    /** Any thread may call. */
    void addChore(Runnable chore) {
        addChore("", chore);
    }

    /** The same in a line of its own. The lines take turns. */
    void addChore(String line, Runnable chore) {
        newChores.add(new Chore(line, chore));
        wake();
    }

    void track(Backlog backlog) {
        backlogs.add(backlog);
    }

    /** The accepting loop hands a connection over. The tasks of older ones do not queue behind a crowd of these. */
    void addNewcomer(String network, Runnable setUp) {
        connections.incrementAndGet();
        handedOver.add(() -> newcomers.add(network, 1, setUp));
        wake();
    }

    /** The tasks and the new connections that wait. */
    int waitingWork() {
        return pendingTasks() + handedOver.size() + newcomers.size();
    }

    void onClosed() {
        connections.decrementAndGet();
    }

    /** Any thread may ask. */
    int connections() {
        return connections.get();
    }

    /** Whether it has lately used half a core. Any thread may ask. */
    boolean isBusy() {
        return cpu.recent(clock.getAsLong()) > 0.5;
    }

    /** Any thread may call. */
    void expectBeat(long nanos) {
        beatNanos = nanos;
    }

    /** Call it before each read. */
    void onRead(long nowNanos, Connection reader) {
        reads++;
        endRead(nowNanos);
        lastReader = reader;
    }

    /** What has passed since the last read was spent on its bytes. One that showed a writer counts against no share. */
    private void endRead(long nowNanos) {
        pacedNanos += lastReader != null && lastReader.isPaced() ? nowNanos - lastReadNanos : 0;
        lastReadNanos = nowNanos;
        lastReader = null;
    }

    void waitInLine(String network, int bytes, Runnable read) {
        line.add(network, bytes, read);
    }

    private void serveLine() {
        endRead(clock.getAsLong());
        servingLine = true;
        for (long mostNanos = pacedNanos + MOST_LINE_NANOS; pacedNanos < mostNanos && !line.isEmpty(); ) {
            safeExecute(line.remove());
            endRead(clock.getAsLong());
        }
        servingLine = false;
        flooded = !line.isEmpty();
    }

    /** Whether its last turn left reads in line. Any thread may ask. */
    boolean isFlooded() {
        return flooded;
    }

    /** Whether connections without writes have had their share of this turn, as one with or without credit sees it. */
    boolean isOverrun(boolean credited) {
        return servingLine || pacedNanos > (credited ? MOST_CREDITED_NANOS : MOST_PACED_NANOS);
    }

    /** More waits than one turn has moved, so a rest would slow the flow. None begins in this round. */
    void hurry() {
        hurried = true;
    }

    @Override
    public void execute(Runnable task) {
        lazyExecute(task);
        wake();
    }

    private void wake() {
        Wakes.run(waking);
    }

    private void wakeNow() {
        Thread thread = resting;
        if (thread == null) {
            wakeup(inEventLoop());
        } else {
            LockSupport.unpark(thread);
        }
    }

    private void rest() {
        long endNanos = beatNanos - LEAD_NANOS;
        if (endNanos != roundEndNanos) {
            roundEndNanos = endNanos;
            readOften = reads >= LEAST_READS_TO_REST;
            hurried = false;
            reads = 0;
        }
        long restNanos = endNanos - clock.getAsLong();
        if (restNanos > 0 && readOften && !hurried && !hasTasks()) {
            resting = Thread.currentThread();
            if (!hasTasks()) {
                LockSupport.parkNanos(restNanos);
            }
            resting = null;
            pollAgain();
        }
    }

    @Override
    protected int runIo() {
        rest();
        turn++;
        pacedNanos = 0;
        boolean wanted = pollWanted;
        long startNanos = clock.getAsLong();
        cpu.sample(startNanos);
        int events = super.runIo();
        serveLine();
        if (events < FULL_POLL) {
            if (wanted) {
                pollWanted = false;
            }
            polledNanos = startNanos;
            handedNanos = oldestWait(startNanos);
            mostHandedNanos = Math.max(mostHandedNanos, handedNanos);
            answeredTurn = turn;
        } else {
            hurry();
        }
        return events;
    }

    /** Netty lets a poll sleep only when this is false. */
    @Override
    protected boolean hasTasks() {
        return pollWanted
                || !newChores.isEmpty()
                || !chores.isEmpty()
                || !handedOver.isEmpty()
                || !newcomers.isEmpty()
                || !line.isEmpty()
                || super.hasTasks();
    }

    @Override
    protected boolean runAllTasks(long timeoutNanos) {
        long beganNanos = clock.getAsLong();
        boolean ran = super.runAllTasks(Math.min(timeoutNanos, MOST_TASK_NANOS));
        long taskNanos = Math.min(MOST_TASK_NANOS, clock.getAsLong() - beganNanos);
        for (int count = handedOver.size(); count > 0; count--) {
            handedOver.remove().run();
        }
        runFor(MOST_TASK_NANOS, () -> newcomers.isEmpty() ? null : newcomers.remove());
        runFor(Math.max(MOST_CHORE_NANOS, newcomers.isEmpty() ? taskNanos : 0), this::nextChore);
        return ran;
    }

    private @Nullable Runnable nextChore() {
        for (Chore chore = newChores.poll(); chore != null; chore = newChores.poll()) {
            chores.add(chore.line, chore.task);
        }
        return chores.poll();
    }

    private void runFor(long nanos, Supplier<@Nullable Runnable> work) {
        long endNanos = clock.getAsLong() + nanos;
        for (Runnable next = work.get(); next != null; next = clock.getAsLong() < endNanos ? work.get() : null) {
            safeExecute(next);
        }
    }

    private long oldestWait(long startNanos) {
        long oldestNanos = startNanos;
        for (Iterator<Backlog> each = backlogs.iterator(); each.hasNext(); ) {
            OptionalLong since = each.next().waitingSince(startNanos);
            if (since.isPresent()) {
                oldestNanos = Math.min(oldestNanos, since.getAsLong());
            } else {
                each.remove();
            }
        }
        return oldestNanos;
    }
}
