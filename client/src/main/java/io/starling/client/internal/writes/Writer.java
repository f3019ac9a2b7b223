package io.starling.client.internal.writes;

import io.starling.api.flow.Overload;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import io.starling.client.internal.gateways.Backoff;
import io.starling.client.internal.gateways.Directory;
import io.starling.client.internal.transport.Inputs;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.NettyLoop;
import io.starling.client.internal.transport.Settings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Batches writes and tries them until each has an outcome.
 *
 * <p>One batch at a time holds an object, through all its retries, and later writes to that object wait. That keeps an
 * object's writes in order even when the first is refused, and lets any batch go whole to any gateway. Reports and
 * removals of one object may share a batch, since their versions order them, but a mark goes alone. Every queue here is bounded by {@link #memory}.
 */
public final class Writer implements WriteLinks.Listener {
    /** So many writes need not wait for company, unless calls keep coming. */
    private static final int WORTH_A_REQUEST = 512;

    /** Busy callers must not keep the loop from its replies, or all gateways would seem silent. */
    private static final int WRITES_PER_TURN = 16_384;

    /** To give a write up takes far less than to send it. */
    private static final int SHED_PER_TURN = 8 * WRITES_PER_TURN;

    /** A gateway asks for a wait this long when the cause will not pass by itself. */
    private static final int LASTING_REFUSAL_MS = 1_000;

    /** In overload, a write that is not to be retried waits so long for credit. */
    private static final long USUAL_WAIT_NANOS = 150 * Loop.MILLI;

    /** The caller has this long to make a dropped write good, before the word of it makes results stale at once. */
    private static final long GRACE_NANOS = 400 * Loop.MILLI;

    private static final long WORTH_TELLING_NANOS = 100 * Loop.MILLI;

    /** In place of the time at which writes are given up, if no gateway would take them. They make nothing stale. */
    private static final long DENIED = Long.MAX_VALUE;

    private static final String IN_DOUBT =
            "An earlier mark on this object has no outcome yet, and might apply after this write";

    /** Takes a write that goes on waiting. */
    private interface Keeper {
        void keep(Submission submission, int index, long countsFromNanos);
    }

    private final BacklogCause backlogCause = new BacklogCause();
    private final Loop loop;
    private final WriteLinks links;
    private final long lingerNanos;
    private final long retryNanos;

    /** How long a write may wait for its first attempt. */
    private final long firstAttemptNanos;

    private final boolean live;
    private final boolean stopsAtFailure;
    private final int maxBytes;
    private final Semaphore memory;
    private final Prepacked.Pool prepacking = new Prepacked.Pool();
    private final Queue<Submission> inbox = new ConcurrentLinkedQueue<>();

    /** The calls that have had to wait for memory, until they are taken in. Their callers are blocked, which bounds them. */
    private final Queue<Submission> heldUp = new ConcurrentLinkedQueue<>();

    private final AtomicInteger inboxWrites = new AtomicInteger();
    private final AtomicBoolean intakeDue = new AtomicBoolean();
    private volatile boolean closing;

    /** The calls that were taken in, and have not ended. */
    private final Set<Submission> open = new LinkedHashSet<>();

    /** Why nothing else here can be trusted any more, or null. */
    private volatile @Nullable String broken;

    private final Holders holders = new Holders();
    private final Doubts doubts = new Doubts();
    private final ArrayDeque<Batch> ready = new ArrayDeque<>();
    private final Queue<Batch> resting = new PriorityQueue<>(Comparator.comparingLong(batch -> batch.notBeforeNanos));
    private Batch filling = new Batch(0);

    /** How many batches have writes waiting for their objects. */
    private int blocking;

    private final Overload overload = new Overload(USUAL_WAIT_NANOS);
    private final Sparing sparing;
    private final DroppedWrites dropped;
    private final Names names = new Names();
    private final OwnWrites own;

    /** Since when a slow cluster has held writes back without a break, or never. */
    private long heldSinceNanos = Long.MAX_VALUE;

    /** The longest wait of a write that was sent of late, and when. Those behind others to their objects show only so. */
    private long sentWaitNanos;

    private long sentWaitAtNanos;

    /** When a reply last settled a write. */
    private long progressNanos;

    /** About how many writes the inbox held at the last look, and whether some had to stay there. */
    private long inboxBacklog;

    private boolean leftInInbox;

    private boolean behindInbox;
    private boolean ticking;
    private boolean closed;

    /** Why no more writes are sent, or null. */
    private @Nullable String stopped;

    public Writer(Loop loop, Directory directory, Settings settings) {
        this.loop = loop;
        this.links = new WriteLinks(loop, directory, settings, this);
        this.lingerNanos = settings.linger.toNanos();
        this.retryNanos = settings.retryFor.toNanos();
        this.firstAttemptNanos = Math.max(retryNanos, settings.timeout.toNanos());
        this.live = settings.live;
        this.stopsAtFailure = settings.stopsAtFailure;
        this.maxBytes = settings.maxPendingBytes;
        this.memory = new Semaphore(maxBytes, true);
        this.sparing = new Sparing(links::windows);
        this.dropped = new DroppedWrites(maxBytes, loop.now());
        this.own = new OwnWrites(loop, settings.ownCause(), live ? this::oldestCallNanos : () -> Batch.NEVER);
        loop.onBroken = this::breakDown;
    }

    public OwnWrites own() {
        return own;
    }

    /** Connects now, and not at the first write. */
    public void start() {
        loop.execute(this::takeIn);
    }

    /** The clock that a submission's time is on. Any thread may ask. */
    public long now() {
        return loop.now();
    }

    /** Any thread may call. */
    public void submit(Submission submission) {
        if (submission.size() == 0) {
            submission.callback.accept(submission.results);
            return;
        }
        if (submission.size() >= WORTH_A_REQUEST && new Batch(0).fits(submission, 0, submission.size())) {
            submission.prepacked = prepacking.pack(submission.sheet());
        }
        String obstacle = reserve(submission);
        if (obstacle == null) {
            inbox.add(submission);
            int before = inboxWrites.getAndAdd(submission.size());
            boolean wasIdle = intakeDue.compareAndSet(false, true);
            int enough = wasIdle ? WORTH_A_REQUEST : WriteLinks.WRITES_PER_BURST;
            if (before < enough && before + submission.size() >= enough) {
                loop.execute(this::takeIn);
            }
            if (wasIdle) {
                loop.schedule(lingerNanos, this::endLinger);
            }
            return;
        }
        if (!live || closing || !loop.execute(() -> dropUnsent(submission))) {
            submission.release();
        }
        submission.results.setRefused(0, submission.size(), error(obstacle));
        submission.callback.accept(submission.results);
    }

    /** Results lack the writes of a call that could not wait, as they lack any others that were given up. */
    private void dropUnsent(Submission submission) {
        for (int index = 0; index < submission.size() && broken == null; index++) {
            if (submission.length(index) <= Batch.MAX_BYTES && !submission.garbled.get(index)) {
                dropped.add(submission, index, index + 1, false, submission.submittedNanos, loop.now());
            }
        }
        submission.release();
        own.onCall(submission.submittedNanos);
        takeIn();
    }

    /** Waits until every write has its outcome, which the retry time bounds. A callback cannot wait, so it does not. */
    public void close() {
        closing = true;
        boolean waits = !NettyLoop.isClientThread();
        if (waits) {
            memory.acquireUninterruptibly(maxBytes);
            memory.release(maxBytes);
        }
        loop.shutDown(() -> {
            closed = true;
            takeIn();
            links.close();
            onDenied("The client was closed");
        });
    }

    /** Ends all calls and takes no more. To go on could lose writes or their order, and to do nothing would block the callers for good. */
    private void breakDown(VirtualMachineError cause) {
        String why =
                "The client writes no more, so make a new one. Give it more heap or a smaller maxPendingBytes. It had a "
                        + cause;
        broken = why;
        closing = true;
        closed = true;
        ready.clear();
        resting.clear();
        filling = new Batch(0);
        intakeDue.set(false);
        while (!open.isEmpty()) {
            Submission call = open.iterator().next();
            call.results.setRestUnknown(error(why));
            onSettled(call, call.unsettled);
        }
        takeIn();
        links.close();
        Loop.LOG.log(System.Logger.Level.ERROR, why, cause);
    }

    /** Returns why there is no room, or null once there is. */
    private @Nullable String reserve(Submission submission) {
        try {
            if (!NettyLoop.isClientThread()) {
                awaitMemory(submission);
            } else if (!memory.tryAcquire(cost(submission))) {
                return "Writes without an outcome fill maxPendingBytes (" + maxBytes + "), and a callback cannot wait";
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return "The thread was interrupted before the write was sent";
        }
        if (closing) {
            heldUp.remove(submission);
            memory.release(cost(submission));
            return Objects.requireNonNullElse(broken, "The client is closed");
        }
        return null;
    }

    private void awaitMemory(Submission submission) throws InterruptedException {
        // Unlike the form without a time, it overtakes no caller who waits.
        if (!memory.tryAcquire(cost(submission), 0, TimeUnit.NANOSECONDS)) {
            heldUp.add(submission);
            try {
                memory.acquire(cost(submission));
            } catch (InterruptedException e) {
                heldUp.remove(submission);
                throw e;
            }
        }
    }

    /** Of the calls that the loop has not taken in. Any thread may ask. */
    private long oldestCallNanos() {
        return Math.min(calledNanos(heldUp.peek()), calledNanos(inbox.peek()));
    }

    private static long calledNanos(@Nullable Submission submission) {
        return submission == null ? Batch.NEVER : submission.submittedNanos;
    }

    private int cost(Submission submission) {
        return (int) Math.min(maxBytes, submission.memoryBytes());
    }

    private void endLinger() {
        // While writes keep coming the loop looks for them by itself, so that no caller has to wake it.
        if (inbox.isEmpty() || closed || lingerNanos == 0) {
            intakeDue.set(false);
        } else {
            loop.schedule(lingerNanos, this::endLinger);
        }
        takeIn();
    }

    private void takeIn() {
        if (broken != null) {
            for (Submission call = inbox.poll(); call != null; call = inbox.poll()) {
                call.results.setRefused(0, call.size(), error(broken));
                onSettled(call, call.size());
            }
            return;
        }
        inboxBacklog += inboxWrites.getAndSet(0);
        if (!ticking && !closed) {
            ticking = true;
            loop.startTicking(Loop.TICK_NANOS, this::tick);
            links.tick();
        }
        long now = loop.now();
        long left = closed ? Long.MAX_VALUE : behindInbox ? 0 : WRITES_PER_TURN;
        boolean sheds = !closed && !stopsAtFailure && overload.lasts(now);
        if (sheds && left > 0) {
            // What cannot be sent stays in the inbox, where it costs least to give up.
            left = ready.isEmpty() ? Math.min(left, 1 + links.room()) : 0;
            shedInbox(left, now);
        }
        while (left > 0 && !inbox.isEmpty()) {
            Submission submission = nextCall();
            left -= submission.size();
            if (submission.prepacked != null) {
                seal();
            }
            admit(submission, 0, submission.size(), 0);
            if (submission.prepacked != null) {
                seal();
            }
        }
        seal();
        onRoom();
        leftInInbox = left <= 0 && !inbox.isEmpty();
        if (leftInInbox && !behindInbox && (!sheds || ready.isEmpty())) {
            behindInbox = true;
            loop.schedule(1, () -> {
                behindInbox = false;
                takeIn();
            });
        }
        if (!closed && !links.isHolding() && (blocking > 0 || !ready.isEmpty())) {
            tellMissing(loop.now());
        }
    }

    private Submission nextCall() {
        Submission submission = inbox.element();
        own.onCall(live ? submission.submittedNanos : Batch.NEVER);
        inbox.remove();
        open.add(submission);
        heldUp.remove(submission);
        inboxBacklog -= submission.size();
        names.onWrites(submission.size());
        return submission;
    }

    /** Gives up overdue calls, but leaves so many writes. */
    private void shedInbox(long wanted, long now) {
        long kept = Math.max(wanted, inboxBacklog - SHED_PER_TURN);
        var unsent = new Batch(0);
        WriteDetail cause = error(backlogCause.at(now));
        for (Submission call = inbox.peek();
                call != null
                        && inboxBacklog > kept
                        && inboxBacklog - call.size() >= wanted
                        && now - call.submittedNanos >= Math.max(retryNanos, USUAL_WAIT_NANOS)
                        && call.garbled.isEmpty()
                        && call.start(call.size()) <= Batch.MAX_BYTES;
                call = inbox.peek()) {
            shed(unsent, nextCall(), 0, call.size(), cause, call.submittedNanos, now, this::admitOne);
        }
    }

    private void admit(Submission submission, int from, int to, long countsFromNanos) {
        for (int next = from; next < to; ) {
            int end = Math.min(to, next + Holders.TOGETHER);
            holders.fetch(submission, next, end);
            while (next < end) {
                boolean usual = submission.garbled.isEmpty()
                        && filling.fits(submission, next, end)
                        && doubts.stopNone(submission, next, end);
                int free = usual ? holders.claimWhileFree(submission, next, end, filling) : next;
                if (free > next) {
                    filling.add(submission, next, free, countsFromNanos);
                }
                if (free < end) {
                    admitOne(submission, free++, countsFromNanos);
                }
                next = free;
            }
        }
    }

    private void admitOne(Submission submission, int index, long countsFromNanos) {
        if (submission.length(index) > Batch.MAX_BYTES) {
            String cause = "The write has " + submission.length(index) + " bytes, and the limit is " + Batch.MAX_BYTES;
            settle(submission, index, Outcome.INVALID, 0, error(cause));
            return;
        }
        if (submission.garbled.get(index)) {
            settle(submission, index, Outcome.INVALID, 0, error(Inputs.LONE_SURROGATE));
            return;
        }
        Doubts.Doubt doubt = doubts.before(submission, index);
        if (doubt == null) {
            join(filling, submission, index, countsFromNanos);
        } else if (!doubt.mayRepeat) {
            var later = new Batch(0);
            later.notBeforeNanos = doubt.overNanos;
            join(later, submission, index, countsFromNanos);
            if (later.size() > 0) {
                resting.add(later);
            }
        } else if (submission.submittedNanos <= doubt.failedForNanos) {
            long triedNanos = Math.max(submission.submittedNanos, countsFromNanos);
            drop(new Batch(0), submission, index, index + 1, error(IN_DOUBT), triedNanos, loop.now());
        } else {
            Submission repeat = doubt.repeatFor(submission, index);
            var alone = new Batch(0);
            alone.attempts.firstNanos = doubt.firstNanos;
            if (holders.claim(repeat, 0, alone) == null) {
                alone.takeOver(repeat, 0, countsFromNanos);
                enqueue(alone);
            }
            join(filling, submission, index, countsFromNanos);
        }
        if (filling.isFull()) {
            seal();
        }
    }

    /** Adds a write to the batch, or else to those that wait for its object. */
    private void join(Batch batch, Submission submission, int index, long countsFromNanos) {
        Batch holder = holders.claim(submission, index, batch);
        if (holder == null) {
            batch.takeOver(submission, index, countsFromNanos);
            return;
        }
        if (holder.waiting == null) {
            holder.waiting = new Batch(0);
            blocking++;
        }
        holder.waiting.takeOver(submission, index, countsFromNanos);
    }

    private void seal() {
        if (filling.size() > 0) {
            enqueue(filling);
            filling = new Batch(0);
        }
    }

    private void enqueue(Batch batch) {
        batch.startNanos = stopsAtFailure ? loop.now() : 0;
        ready.add(batch);
    }

    private void tick() {
        if (closed) {
            return;
        }
        links.tick();
        long now = loop.now();
        sparing.onTick();
        if (live && !stopsAtFailure && !resting.isEmpty()) {
            resting.stream().filter(GivingWay::isDue).toList().forEach(this::giveWay);
        }
        if (leftInInbox && !behindInbox) {
            takeIn();
        }
        onRoom();
        List<Batch> overdue = new ArrayList<>();
        ready.forEach(this::excuseWait);
        ready.removeIf(batch -> isOverdue(batch, now) && overdue.add(batch));
        overdue.forEach(batch -> giveUp(batch, now));
        seal();
        tellMissing(now);
        names.onTick();
        doubts.forgetOver(now);
        if (!overload.lasts(now)) {
            links.handOver(dropped);
        }
        if (live) {
            links.name(() -> names.due(openBatches(), ready.isEmpty() && links.areIdle(), now));
        }
    }

    private void tellMissing(long now) {
        if (!links.areSlow()) {
            noteWait(0, now);
        }
        long heldNanos = live ? Math.max(sentWaitNanos, ready.isEmpty() ? 0 : heldNanos(ready.element(), now)) : 0;
        boolean held = links.areSlow() || heldNanos > USUAL_WAIT_NANOS / 2;
        heldSinceNanos = held ? Math.min(heldSinceNanos, now) : Long.MAX_VALUE;
        // It is an overload too if this thread cannot keep up with the callers.
        long inboxNanos = live && leftInInbox && !stopsAtFailure ? now - calledNanos(inbox.peek()) : 0;
        overload.onWait(Math.max(heldNanos, inboxNanos), now);
        long droppedNanos = dropped.ageNanos(now);
        long triedNanos = live ? Math.min(oldestTriedNanos(now), dropped.triedNanos()) : Batch.NEVER;
        triedNanos = triedNanos > now ? Batch.NEVER : triedNanos;
        own.setOldest(triedNanos);
        // Pongs must not pass a write that is held back. One that is on its way is seldom worth a word.
        boolean worthTelling = blocking > 0 || !ready.isEmpty() || triedNanos <= now - WORTH_TELLING_NANOS;
        links.onMissing(
                names.areValid(now) ? Math.min(heldNanos, Math.max(0, now - triedNanos)) : heldNanos,
                worthTelling ? triedNanos : Batch.NEVER,
                dropped.triedNanos() <= now - GRACE_NANOS ? droppedNanos : 0);
    }

    /** When the oldest write that has neither an outcome nor a name was first tried, whatever it waits for, or never. */
    private long oldestTriedNanos(long now) {
        return openBatches().mapToLong(batch -> names.triedNanos(batch, now)).reduce(oldestCallNanos(), Math::min);
    }

    /** With the writes that wait for them, unless those are excused. */
    private Stream<Batch> openBatches() {
        return Stream.concat(Stream.concat(ready.stream(), resting.stream()), links.unanswered())
                .mapMulti((batch, all) -> {
                    all.accept(batch);
                    Batch waiting = batch.countedWaiting();
                    if (waiting != null) {
                        all.accept(waiting);
                    }
                });
    }

    /** Results need the snapshot at which a batch was settled, unless the cluster knew what they lacked until then. */
    private void onSettled(Batch batch, long snapshot, long now) {
        sparing.onAnswered(batch.size());
        own.onSettled(Math.min(batch.findsNoRoom ? now : names.triedNanos(batch, now), dropped.triedNanos()), snapshot);
    }

    private void noteWait(long waitNanos, long now) {
        if (waitNanos >= sentWaitNanos || now - sentWaitAtNanos > 2 * USUAL_WAIT_NANOS) {
            sentWaitNanos = waitNanos;
            sentWaitAtNanos = now;
        }
    }

    /** The cluster knows of a retry's earlier time. */
    private static long readyNanos(Batch batch) {
        return batch.failures == 0 ? batch.oldestNanos() : batch.notBeforeNanos;
    }

    private long heldNanos(Batch batch, long now) {
        return heldNanos(readyNanos(batch), now);
    }

    private long heldNanos(long sinceNanos, long now) {
        return Math.max(0, now - Math.max(heldSinceNanos, sinceNanos));
    }

    /** A job's writes share the link and the rate, so while others get through, one has only awaited its turn. */
    private void excuseWait(Batch batch) {
        if (stopsAtFailure && !batch.findsNoRoom) {
            batch.startNanos = Math.max(batch.startNanos, progressNanos);
        }
    }

    private boolean isOverdue(Batch batch, long now) {
        return isOverdue(batch, batch.oldestNanos(), now);
    }

    /** Credit is not left unused. A client whose own thread is late would else drop all, which takes longer than to send it. */
    private boolean maySend(Batch batch, long now) {
        return now - batch.oldestNanos() < (batch.failures > 0 ? retryNanos : firstAttemptNanos);
    }

    /** A wait in overload is an attempt, which the gateway would have refused. */
    private boolean isOverdue(Batch batch, long sinceNanos, long now) {
        boolean tried = batch.failures > 0 || (!batch.spared && overload.givesUp(heldNanos(sinceNanos, now), now));
        return now - sinceNanos >= (tried ? retryNanos : firstAttemptNanos);
    }

    @Override
    public void onRoom() {
        long now = loop.now();
        links.beginBurst();
        while (!resting.isEmpty() && resting.element().notBeforeNanos <= now) {
            ready.addFirst(resting.remove());
        }
        while (!closed && !ready.isEmpty()) {
            if (Doubts.isTooOld(ready.element(), now) && endSome(ready.element(), ready, Doubts::needsItsKey)) {
                continue;
            }
            excuseWait(ready.element());
            if (stopped != null) {
                onDenied(stopped);
            } else if (maySend(ready.element(), now)
                    && links.send(
                            ready.element(), live ? Math.max(0, now - names.triedNanos(ready.element(), now)) : 0)) {
                noteWait(heldNanos(ready.remove(), now), now);
            } else if (isOverdue(ready.element(), now)) {
                giveUp(ready.remove(), now);
            } else {
                return;
            }
        }
    }

    @Override
    public void onReply(Batch batch, WriteReply reply, boolean atOnce) {
        if (broken != null) {
            return;
        }
        backlogCause.onReason(reply.getReason(), loop.now());
        Batch retry = retryOf(batch, reply.getReason(), atOnce, reply.getRetryAfterMs() * Loop.MILLI);
        // Behind a proxy, a gateway says unknown in place of refused. One that it means has an until.
        retry.findsNoRoom = reply.getRetryAfterMs() >= LASTING_REFUSAL_MS && reply.getUntil() == 0;
        retry.laterMayFit = reply.getLaterMayFit();
        batch.attempts.withoutRoom += retry.findsNoRoom ? 1 : 0;
        long triedNanos = batch.triedNanos(loop.now());
        onSettled(batch, Collections.max(reply.getSnapshotsList()), loop.now());
        if (retry.findsNoRoom && wouldCrowdOut()) {
            retry.notBeforeNanos += retryNanos;
        }
        WriteDetail failure = error(reply.getReason());
        int details = 0;
        int position = 0;
        for (Batch.Run run : batch.runs) {
            for (int index = run.from; index < run.to; index++, position++) {
                Outcome outcome = reply.getOutcomes(position);
                WriteDetail detail = null;
                if (details < reply.getDetailsCount()
                        && reply.getDetails(details).getIndex() == position) {
                    detail = reply.getDetails(details++);
                }
                if (run.submission.isRepeat && reply.getOlderThanSpace()) {
                    outcome = Outcome.INVALID; // Its space is gone, so no copy can apply.
                    detail = failure;
                }
                if (retry.findsNoRoom && (outcome == Outcome.REFUSED || outcome == Outcome.UNKNOWN)) {
                    run.submission.results.markNoRoom(index, reply.getReason());
                }
                switch (outcome) {
                    case REFUSED -> fail(run.submission, index, triedNanos, retry, failure);
                    case UNKNOWN, UNRECOGNIZED -> {
                        batch.attempts.onUnknown();
                        run.submission.results.markUnknown(index, reply.getUntil());
                        fail(run.submission, index, triedNanos, retry, failure);
                    }
                    default -> {
                        progressNanos = loop.now();
                        doubts.onAnswered(run.submission, index, index + 1);
                        if (outcome != Outcome.INVALID) {
                            dropped.onSettled(run.submission, index, index + 1);
                        }
                        settle(run.submission, index, outcome, reply.getSnapshots(position), detail);
                    }
                }
            }
        }
        conclude(batch, retry);
    }

    @Override
    public void onAllApplied(Batch batch, long snapshot) {
        if (broken != null) {
            return;
        }
        progressNanos = loop.now();
        onSettled(batch, snapshot, progressNanos);
        for (Batch.Run run : batch.runs) {
            run.submission.results.setApplied(run.from, run.to, snapshot);
            dropped.onSettled(run.submission, run.from, run.to);
            doubts.onAnswered(run.submission, run.from, run.to);
            onSettled(run.submission, run.to - run.from);
        }
        conclude(batch, new Batch(0));
    }

    @Override
    public void onLost(Batch batch, String reason) {
        if (broken != null) {
            return;
        }
        Batch retry = retryOf(batch, reason, batch.failures == 0, 0);
        excuseWait(retry);
        batch.attempts.onUnknown();
        long triedNanos = batch.triedNanos(loop.now());
        WriteDetail failure = error(reason);
        batch.forEach((submission, index) -> {
            submission.results.markUnknown(index, 0);
            fail(submission, index, triedNanos, retry, failure);
        });
        conclude(batch, retry);
    }

    @Override
    public void onHandedOver(Handover some) {
        dropped.onHandedOver(some);
    }

    @Override
    public void onNamed(long waitedNanos) {
        own.onHandedOver(waitedNanos);
        tellMissing(loop.now());
    }

    @Override
    public void onDenied(String reason) {
        seal();
        while (!ready.isEmpty() || !resting.isEmpty()) {
            giveUp(ready.isEmpty() ? resting.remove() : ready.remove(), reason, DENIED);
            seal();
        }
    }

    /** Writes that the cluster has no room for would keep their whole calls pending, and block all others. */
    private boolean wouldCrowdOut() {
        return live && !stopsAtFailure && memory.availablePermits() < maxBytes / 2;
    }

    private Batch retryOf(Batch batch, String reason, boolean atOnce, long atLeastNanos) {
        Batch retry = batch.successor(batch.failures + 1, reason);
        retry.failedAt = batch.failedAt;
        retry.notBeforeNanos = loop.now() + (atOnce ? 0 : Backoff.delayNanos(loop, retry.failures, atLeastNanos));
        return retry;
    }

    private void fail(Submission submission, int index, long triedNanos, Batch retry, WriteDetail cause) {
        if (retry.notBeforeNanos - retry.sinceNanos(submission) < retryNanos) {
            retry.takeOver(submission, index, triedNanos);
        } else {
            drop(retry, submission, index, index + 1, cause, triedNanos, loop.now());
        }
    }

    private void giveUp(Batch batch, long now) {
        giveUp(
                batch,
                batch.failures > 0 ? batch.reason : overload.lasts(now) ? backlogCause.at(now) : links.trouble(),
                now);
    }

    /** Ends the writes of an unsent batch whose time is up. The others go on waiting. */
    private void giveUp(Batch batch, String reason, long now) {
        Batch rest = batch.rest();
        WriteDetail cause = error(reason);
        long triedNanos = batch.triedNanos(loop.now());
        boolean allOverdue = true;
        for (Batch.Run run : batch.runs) {
            if (isOverdue(batch, batch.sinceNanos(run.submission), now)) {
                shed(batch, run.submission, run.from, run.to, cause, triedNanos, now, rest::takeOver);
            } else {
                allOverdue = false;
                for (int index = run.from; index < run.to; index++) {
                    rest.takeOver(run.submission, index, triedNanos);
                }
            }
        }
        rest.spared = allOverdue || batch.spared;
        conclude(batch, rest);
    }

    private void giveWay(Batch batch) {
        if (!endSome(batch, resting, new GivingWay(batch)::ends)) {
            batch.waitingAtLastLook = batch.waitingWrites();
        }
    }

    /** Gives these writes of a batch up, and if there are any, takes it out of its queue. */
    private boolean endSome(Batch batch, Queue<Batch> queue, BiPredicate<Submission, Integer> ends) {
        long now = loop.now();
        long triedNanos = batch.triedNanos(now);
        Batch rest = batch.rest();
        WriteDetail cause = error(batch.reason);
        batch.forEach((submission, index) -> {
            if (ends.test(submission, index)) {
                drop(batch, submission, index, index + 1, cause, triedNanos, now);
            } else {
                rest.takeOver(submission, index, triedNanos);
            }
        });
        if (rest.size() < batch.size()) {
            queue.remove(batch);
            conclude(batch, rest);
        }
        return rest.size() < batch.size();
    }

    /** Hands a finished batch's objects to its retry, or else to the writes that wait for them. */
    private void conclude(Batch batch, Batch retry) {
        holders.release(batch);
        retry.forEach((submission, index) -> holders.claim(submission, index, retry));
        if (retry.size() > 0) {
            resting.add(retry);
        } else {
            links.onConcluded(batch);
        }
        if (batch.waiting != null) {
            blocking--;
            admit(batch.waiting, batch.waitingTriedNanos(loop.now()));
        }
        seal();
    }

    /** In overload most are overdue, and would only hold their objects against newer writes. To wait for one answer is no backlog. */
    private void admit(Batch waiting, long triedNanos) {
        long now = loop.now();
        WriteDetail cause =
                !stopsAtFailure && overload.lasts(now) && links.areSlow() ? error(backlogCause.at(now)) : null;
        for (Batch.Run run : waiting.runs) {
            if (cause != null && isOverdue(waiting, run.submission.submittedNanos + links.answerNanos(), now)) {
                shed(waiting, run.submission, run.from, run.to, cause, triedNanos, now, this::admitOne);
            } else {
                admit(run.submission, run.from, run.to, triedNanos);
            }
        }
    }

    /** Gives up overdue writes, but for those that are spared. */
    private void shed(
            Batch batch,
            Submission submission,
            int from,
            int to,
            WriteDetail cause,
            long triedNanos,
            long now,
            Keeper keeper) {
        boolean maySpare =
                batch.failures == 0 && !stopsAtFailure && now - submission.submittedNanos < firstAttemptNanos;
        int start = from;
        for (int index = from; index < to && maySpare; index++) {
            if (sparing.spares(submission, index, now)) {
                if (start < index) {
                    drop(batch, submission, start, index, cause, triedNanos, now);
                }
                keeper.keep(submission, index, triedNanos);
                start = index + 1;
            }
        }
        if (start < to) {
            drop(batch, submission, start, to, cause, triedNanos, now);
        }
    }

    /** A gateway that has failed the writes may be one that nobody hears, so they count here too. */
    private void drop(
            Batch batch, Submission submission, int from, int to, WriteDetail cause, long triedNanos, long now) {
        if (live && !batch.findsNoRoom && now != DENIED) {
            dropped.add(
                    submission,
                    from,
                    to,
                    batch.failures > 0,
                    Names.triedNanos(submission, from, to, triedNanos, now),
                    now);
        }
        batch.attempts.onDropped();
        stopFor(cause);
        submission.results.setRefused(from, to, cause);
        doubts.onGivenUp(batch, submission, from, to, loop.now());
        onSettled(submission, to - from);
    }

    private void stopFor(WriteDetail refusal) {
        if (stopsAtFailure && stopped == null) {
            stopped = "An earlier write failed: " + refusal.getError();
        }
    }

    private void settle(
            Submission submission, int index, Outcome outcome, long snapshot, @Nullable WriteDetail detail) {
        submission.results.set(index, outcome, snapshot, detail);
        onSettled(submission, 1);
    }

    private void onSettled(Submission submission, int writes) {
        submission.unsettled -= writes;
        if (submission.unsettled == 0) {
            open.remove(submission);
            submission.release();
            memory.release(cost(submission));
            Loop.guarded(() -> submission.callback.accept(submission.results));
        }
    }

    private static WriteDetail error(String message) {
        return WriteDetail.newBuilder().setError(message).build();
    }
}
