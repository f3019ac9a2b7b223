package io.starling.client.internal.writes;

import io.grpc.Metadata;
import io.grpc.Status;
import io.starling.api.WriteHeaders;
import io.starling.api.flow.Window;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.client.internal.gateways.Allowance;
import io.starling.client.internal.gateways.Backoff;
import io.starling.client.internal.gateways.Directory;
import io.starling.client.internal.gateways.Front;
import io.starling.client.internal.gateways.Probation;
import io.starling.client.internal.sources.BehindLinks;
import io.starling.client.internal.sources.WaitLinks;
import io.starling.client.internal.transport.Addresses;
import io.starling.client.internal.transport.Failure;
import io.starling.client.internal.transport.Link;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.Settings;
import io.starling.client.internal.transport.Slices;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A write stream to each gateway, and the choice among them. A request is taken to another gateway once the others have
 * long answered later ones. An empty request serves as a heartbeat: it tells a gateway that waits for the cluster from
 * one that is gone, and no write goes to a gateway that has never replied. Its reply also tells the cluster's time,
 * and grants the stream its credit.
 */
final class WriteLinks {
    private static final long HEARTBEAT_NANOS = 100 * Loop.MILLI;

    /** A gateway that owes a reply and has been quiet for this long gets no more work. */
    private static final long QUIET_NANOS = 200 * Loop.MILLI;

    /** A request that there is no later one to compare with waits this long, which is longer than an election. */
    private static final long ALONE_NANOS = 250 * Loop.MILLI;

    /** By then a request has gone elsewhere, so a gateway that wakes should not take it up. */
    private static final String PATIENCE_MS = "200";

    /** A gateway answers every request well within this, if only with "unknown". */
    private static final long REPLY_NANOS = 30_000 * Loop.MILLI;

    /** A gateway refuses a small live request that took longer to reach it. That doubles with each attempt, but for one that found no room. */
    private static final long FIRST_VALID_NANOS = 1_000 * Loop.MILLI;

    /** Further links to a balancer, which may lead them past a node that is silent or cut off. */
    private static final int MOST_SPARE_LINKS = 3;

    /** So many that are ready together go to one gateway. A packet costs both ends as much as a thousand writes. */
    static final int WRITES_PER_BURST = 8192;

    private static final int LEAST_WINDOW = 256;
    private static final int MAX_UNANSWERED = 256;

    /** A request this large may take long on a narrow uplink, and the heartbeat waits behind it. */
    private static final int LARGE_BYTES = 16 << 10;

    /** Once the others have answered so many times its bytes, it is not the uplink that holds a request up. */
    private static final int WIDE_UPLINK_TIMES = 8;

    /** Each write earns a share of a hasty repeat. The most that is saved covers a lost gateway's part of a burst. */
    private static final double REPEATS_PER_WRITE = 0.05;

    private static final double REPEATS_PER_TICK = 10;
    private static final double MOST_SAVED_REPEATS = 250_000;

    /** Hears what became of each batch that was sent. */
    interface Listener {
        /** With {@code atOnce}, the fault was this gateway's own, so a retry need not wait. */
        void onReply(Batch batch, WriteReply reply, boolean atOnce);

        void onAllApplied(Batch batch, long snapshot);

        /** The batch may have been applied. */
        void onLost(Batch batch, String reason);

        /** No gateway will take writes with this token. */
        void onDenied(String reason);

        void onHandedOver(Handover some);

        /** Some writes no longer count in the word that writes wait. The oldest had waited so long without a name. */
        void onNamed(long waitedNanos);

        void onRoom();
    }

    /** Numbers rise in the order of sending, across all links. */
    private static final class Request {
        final long number;
        final long sentNanos;
        final int bytes;
        final int failures;
        final Window.Ticket ticket;

        /** The bytes of all the requests that had been answered when it was sent. */
        final long answeredBefore;

        /** Null once it has been taken elsewhere. */
        @Nullable
        Batch batch;

        Request(long number, Window.Ticket ticket, Batch batch, long answeredBefore) {
            this.ticket = ticket;
            this.bytes = batch.bytes();
            this.failures = batch.failures;
            this.answeredBefore = answeredBefore;
            this.number = number;
            this.sentNanos = ticket.nanos();
            this.batch = batch;
        }
    }

    private final Loop loop;
    private final Packing packing = new Packing();
    private final Directory directory;
    private final Listener listener;
    private final List<WriteLink> links = new ArrayList<>();
    private final Backoff backoff;
    private final Probation probation;
    private final Allowance repeats = new Allowance();
    private final Settled settled = new Settled();
    private final ClusterClock clock = new ClusterClock();
    private final long sender = ThreadLocalRandom.current().nextLong() | 1;
    private final boolean live;

    /** The newest request that some gateway has carried out. */
    private final Front done;

    /** Until this age a write may be repeated in haste. Nobody waits for writes that are not live. */
    private final long hasteNanos;

    private final @Nullable BehindLinks behindLinks;
    private final WaitLinks waitLinks;
    private final boolean pinned;
    private long answeredBytes;

    /** How long the newest request that was carried out took. */
    private long usualNanos;

    private long droppedNanos;
    private long holdingSinceNanos = Batch.NEVER;

    private long lastNumber;
    private int turn;
    private @Nullable WriteLink burstLink;
    private int burstWrites;
    private int offersMade;
    private @Nullable Failure trouble;

    WriteLinks(Loop loop, Directory directory, Settings settings, Listener listener) {
        this.loop = loop;
        this.directory = directory;
        this.listener = listener;
        backoff = new Backoff(loop);
        probation = new Probation(loop);
        done = new Front(loop);
        behindLinks = settings.behind == null ? null : new BehindLinks(loop, directory, settings.behind);
        waitLinks = new WaitLinks(loop, directory, this::wordApart);
        pinned = settings.pinned;
        live = settings.live;
        hasteNanos = settings.live ? settings.retryFor.toNanos() - ALONE_NANOS : 0;
    }

    /** Why a write might not get sent. */
    String trouble() {
        Failure failure = trouble == null ? directory.failure() : trouble.orIfMoreTelling(directory.failure());
        return Objects.requireNonNullElse(
                directory.conflict(), failure == null ? "No gateway took it in time" : failure.message());
    }

    /** Whether some gateway answers, but has all that it has given credit for, or takes a good part of that time. */
    boolean areSlow() {
        long now = loop.now();
        return links.stream().anyMatch(link -> link.isLive(now) && link.isSlow(now));
    }

    /** How long an answer takes at present, up to half the credit. The rest is likely to be this client's own queue. */
    long answerNanos() {
        long creditNanos = 0;
        for (WriteLink link : links) {
            creditNanos = Math.max(creditNanos, link.creditNanos);
        }
        return Math.min(usualNanos, creditNanos / 2);
    }

    /** How many writes the gateways answer within their credit. */
    long windows() {
        return links.stream().mapToLong(link -> link.window.size()).sum();
    }

    /** How many more they have given credit for. */
    long room() {
        return links.stream().mapToLong(link -> Math.max(0, link.window.room())).sum();
    }

    /** Whether next to nothing is on its way to any gateway. */
    boolean areIdle() {
        return links.stream().mapToLong(link -> link.unansweredBytes).sum() < LARGE_BYTES;
    }

    /** The batches that are with some gateway. */
    Stream<Batch> unanswered() {
        return links.stream()
                .flatMap(link -> link.unanswered.values().stream())
                .flatMap(request -> Stream.ofNullable(request.batch));
    }

    /**
     * Gateways hear at once that writes wait, or no longer do, and else with each heartbeat.
     *
     * @param heldNanos how long writes have been held back of late
     * @param triedNanos when the oldest without an outcome was first tried, or {@link Batch#NEVER}
     * @param droppedNanos see {@link DroppedWrites#ageNanos}
     */
    void onMissing(long heldNanos, long triedNanos, long droppedNanos) {
        long now = loop.now();
        holdingSinceNanos = triedNanos;
        this.droppedNanos = droppedNanos;
        boolean worthTelling = heldNanos >= HEARTBEAT_NANOS || isHolding();
        for (WriteLink link : List.copyOf(links)) {
            if ((link.creditNanos > 0 && link.toldHolding != isHolding())
                    || (worthTelling && link.beats.isEmpty() && now - link.toldHeldNanos >= HEARTBEAT_NANOS)) {
                link.toldHeldNanos = now;
                link.beat(heldNanos, now);
            }
        }
        waitLinks.tick(speaksApart(now));
    }

    /** By now, the word on the write links may be stuck among the writes. */
    private boolean speaksApart(long now) {
        return holdingSinceNanos <= now - QUIET_NANOS;
    }

    /** It has a name of its own, so that no late word on a write link withdraws it. */
    private WriteRequest wordApart() {
        long now = loop.now();
        var word = WriteRequest.newBuilder().setSent(clock.millisAt(now));
        return (speaksApart(now) ? withMissing(word, now) : word)
                .setSender(sender + 2)
                .build();
    }

    private WriteRequest.Builder withMissing(WriteRequest.Builder request, long now) {
        return request.setHoldingMs(
                        holdingSinceNanos == Batch.NEVER ? 0 : (int) ((now - holdingSinceNanos) / Loop.MILLI) + 1)
                .setDroppedMs((int) (droppedNanos / Loop.MILLI));
    }

    /** Offers a gateway the dropped writes that only a node can judge, unless one has yet to answer for the last. */
    void handOver(DroppedWrites dropped) {
        long now = loop.now();
        if (dropped.triedNanos() > now - Names.DUE_NANOS
                || links.stream().anyMatch(link -> link.handsOver && link.isLive(now))) {
            return;
        }
        List<WriteLink> able = offerable(WriteLink::hasCredit, now);
        Optional<Handover> some = able.isEmpty() ? Optional.empty() : dropped.toHandOver();
        if (some.isPresent()) {
            able.get(++offersMade % able.size()).handOver(some.get(), now - dropped.triedNanos(), now);
        }
    }

    /** Asks for the writes that are due to be named, if a gateway can take them that has answered for the last. */
    void name(Supplier<Optional<Names.Offer>> due) {
        long now = loop.now();
        List<WriteLink> able = offerable(link -> link.offers.isEmpty() && link.hasRoom(), now);
        if (!able.isEmpty() && !areAllBehind(null, now)) {
            due.get().ifPresent(offer -> able.get(++offersMade % able.size()).name(offer, now));
        }
    }

    /** Whether gateways other than this one answer, and all of those are behind. Then nothing that is sent twice keeps a result fresh. */
    private boolean areAllBehind(@Nullable WriteLink besides, long now) {
        List<WriteLink> others = links.stream()
                .filter(link -> link != besides && link.isLive(now))
                .toList();
        return !others.isEmpty()
                && probation.trusted(others, link -> link.gateway).stream().allMatch(link -> link.isBehind(now));
    }

    private List<WriteLink> offerable(Predicate<WriteLink> isAble, long now) {
        List<WriteLink> able = links.stream()
                .filter(link -> link.creditNanos > 0 && link.isLive(now) && isAble.test(link))
                .toList();
        return probation.trusted(able, link -> link.gateway);
    }

    /** None of the batch's writes will be sent again. */
    void onConcluded(Batch batch) {
        if (live) {
            batch.attempts.madeGood().forEach(attempt -> settled.add(attempt, loop.now()));
        }
    }

    boolean isHolding() {
        return holdingSinceNanos != Batch.NEVER || droppedNanos > 0;
    }

    /** The batches that are sent from now on are ready at the same moment. */
    void beginBurst() {
        burstLink = null;
    }

    /** Returns false if no gateway can take the batch now. */
    boolean send(Batch batch, long heldNanos) {
        long now = loop.now();
        List<String> wanted = directory.addresses();
        List<WriteLink> able = new ArrayList<>(links);
        boolean hasSpares = links.size() > wanted.size();
        able.removeIf(link -> !link.isLive(now) || (hasSpares && link.isSpare(now)));
        if (able.stream().anyMatch(link -> wanted.contains(link.gateway))) {
            able.removeIf(link -> !wanted.contains(link.gateway));
        }
        if (able.stream().anyMatch(link -> !link.gateway.equals(batch.failedAt))) {
            able.removeIf(link -> link.gateway.equals(batch.failedAt));
        }
        List<WriteLink> choice = probation.trusted(able, link -> link.gateway).stream()
                .filter(WriteLink::hasCredit)
                .toList();
        if (heldNanos >= HEARTBEAT_NANOS && choice.stream().allMatch(link -> link.isSlow(now))) {
            // A gateway that was only late is better than a backlog. That may wait behind its objects' earlier writes,
            // and
            // then never uses up the others' credit.
            List<WriteLink> trusted = choice;
            choice = able.stream()
                    .filter(link -> trusted.contains(link) || (link.serves && link.hasCredit()))
                    .toList();
        }
        if (choice.isEmpty()) {
            return false;
        }
        // The least busy, so that a gateway that is slow or has just started gets less.
        turn = (turn + 1) % choice.size();
        WriteLink best = choice.get(turn);
        for (int i = 1; i < choice.size(); i++) {
            WriteLink link = choice.get((turn + i) % choice.size());
            best = link.unanswered.size() < best.unanswered.size() ? link : best;
        }
        if (burstWrites < WRITES_PER_BURST && burstLink != null && choice.contains(burstLink)) {
            best = burstLink;
        } else {
            burstLink = best;
            burstWrites = 0;
        }
        burstWrites += batch.size();
        batch.heldMillis = heldNanos < HEARTBEAT_NANOS ? 0 : best.toMillis(heldNanos);
        best.sendBatch(batch, now);
        return true;
    }

    void tick() {
        long now = loop.now();
        List<String> wanted = directory.addresses();
        repeats.earn(REPEATS_PER_TICK);
        if (behindLinks != null) {
            behindLinks.tick();
        }
        List.copyOf(links).forEach(Link::keepsToCluster);
        // Rather than wait for the directory to miss them, writes go to a gateway that drains or stands by.
        boolean isStuck = !wanted.isEmpty() && isHolding() && links.stream().allMatch(WriteLink::isQuiet);
        Set<String> untold = settled.gateways(now);
        for (String gateway : Stream.concat((isStuck ? directory.listeners() : wanted).stream(), untold.stream())
                .toList()) {
            if (backoff.allows(gateway, now) && links.stream().noneMatch(link -> link.gateway.equals(gateway))) {
                open(gateway, now);
            }
        }
        if ((pinned || wanted.size() == 1 || links.stream().anyMatch(link -> link.isCutOff))
                && !wanted.isEmpty()
                && !links.isEmpty()
                && links.size() < wanted.size() + MOST_SPARE_LINKS
                && links.stream().allMatch(link -> link.isQuiet() || link.isCutOff)) {
            String balancer = wanted.get(links.size() % wanted.size());
            if (backoff.allows(balancer, now)) {
                open(balancer, now);
            }
        }
        boolean anyLive = links.stream().anyMatch(link -> link.isLive(now) && wanted.contains(link.gateway));
        for (WriteLink link : List.copyOf(links)) {
            link.giveUpOverdue(now);
            if (untold.contains(link.gateway)) {
                link.tellSettled(now);
            }
            link.tick(now, anyLive, wanted.contains(link.gateway) || untold.contains(link.gateway));
        }
    }

    private void open(String gateway, long now) {
        var link = new WriteLink(gateway);
        links.add(link);
        link.start();
        link.beat(0, now);
    }

    void close() {
        waitLinks.close();
        List.copyOf(links).forEach(link -> link.end(Status.CANCELLED.withDescription("The client was closed")));
        if (behindLinks != null) {
            behindLinks.close();
        }
    }

    private static boolean hasFailed(WriteReply reply) {
        return reply.getAllAppliedAt() == 0
                && reply.getOutcomesList().stream()
                        .allMatch(outcome -> outcome == Outcome.REFUSED || outcome == Outcome.UNKNOWN);
    }

    private final class WriteLink extends Link {
        final Map<Long, Request> unanswered = new LinkedHashMap<>();
        private final Window window = new Window(LEAST_WINDOW);

        /** It is 0 until the gateway has granted any. */
        private long creditNanos;

        private long leastRoundTripNanos = Long.MAX_VALUE;
        private long toldHeldNanos;
        private long settledNanos;
        private long tookNanos;
        private long newestNumber;
        private long unansweredBytes;
        private boolean toldHolding;
        private boolean handsOver;

        /** Whether it has carried out the last request that it answered. */
        private boolean serves;

        /** What to do with the answer to each request whose writes are only to be accounted for, by its number. */
        private final Map<Long, Consumer<WriteReply>> offers = new HashMap<>();

        /** The settled requests whose word it has yet to answer. */
        private final Set<Long> telling = new HashSet<>();

        /** When the heartbeats were sent that have had no reply. */
        private final Queue<Long> beats = new ArrayDeque<>();

        /** The highest that its gateway has named. */
        private int packingRead;

        private boolean takesNotLive;

        private long owedSinceNanos;

        /** Whether it leads through a balancer to a node that failed the last request, and had lost the cluster's time. */
        private boolean isCutOff;

        WriteLink(String gateway) {
            super(WriteLinks.this.loop, gateway, StarlingGrpc.getWriteMethod());
        }

        /** After a stall of the loop itself, the reply may only be unread. */
        boolean isLive(long now) {
            return wasHeard()
                    && (!owes()
                            || now - quietSinceNanos() < QUIET_NANOS
                            || loop.awakeNanosSince(quietSinceNanos()) < HEARTBEAT_NANOS);
        }

        boolean isQuiet() {
            return owes() && loop.awakeNanosSince(quietSinceNanos()) >= QUIET_NANOS;
        }

        /** Whether a better link to its address serves. */
        boolean isSpare(long now) {
            return links.stream()
                    .anyMatch(other -> other.gateway.equals(gateway) && other.isLive(now) && other.rank() < rank());
        }

        /** The oldest comes first. Those that are cut off come last, and of them the newest first. */
        private int rank() {
            return isCutOff ? Integer.MAX_VALUE - links.indexOf(this) : links.indexOf(this);
        }

        boolean hasCredit() {
            return hasRoom() && unanswered.size() < MAX_UNANSWERED && (creditNanos == 0 || window.hasRoom());
        }

        boolean isSlow(long now) {
            return creditNanos > 0
                    && !unanswered.isEmpty()
                    && (!hasCredit() || now - unansweredSinceNanos() - creditNanos / 4 > leastRoundTripNanos);
        }

        /** Whether its answers take longer than an election. The last one counts for as long as it took. */
        boolean isBehind(long now) {
            long lateNanos = Math.max(now - unansweredSinceNanos(), now - settledNanos < tookNanos ? tookNanos : 0);
            return lateNanos - ALONE_NANOS > leastRoundTripNanos;
        }

        long unansweredSinceNanos() {
            return unanswered.isEmpty()
                    ? Batch.NEVER
                    : unanswered.values().iterator().next().sentNanos;
        }

        int toMillis(long heldNanos) {
            return creditNanos == 0 ? 0 : (int) (heldNanos / Loop.MILLI);
        }

        void sendBatch(Batch batch, long now) {
            expectReply(now);
            newestNumber = ++lastNumber;
            unanswered.put(
                    newestNumber, new Request(newestNumber, window.take(batch.size(), now), batch, answeredBytes));
            unansweredBytes += batch.bytes();
            repeats.earn(REPEATS_PER_WRITE * batch.size());
            long sent = clock.millisAt(batch.stampNanos(now));
            long deadline = sent == 0 ? 0 : clock.millisAt(now) + validNanos(batch) / Loop.MILLI;
            batch.attempts.onSent(gateway, newestNumber, now, sent == 0 ? Batch.NEVER : now + validNanos(batch));
            var head = batch.head(newestNumber, sent, deadline);
            // A node would take a live repeat's old stamp for a slow way, on which any write may be missing.
            head = batch.isRepeat() && takesNotLive ? head.setNotLive(true) : tellMissing(head, now);
            send(packing.encode(head, batch, packingRead));
        }

        /** A request may have to wait for the uplink, by its own size or behind a large one. */
        private long validNanos(Batch batch) {
            long first = !live ? REPLY_NANOS : unansweredBytes >= LARGE_BYTES ? PATIENCE_NANOS : FIRST_VALID_NANOS;
            return Math.min(REPLY_NANOS, first << Math.min(batch.failures - batch.attempts.withoutRoom, 5));
        }

        void beat(long heldNanos, long now) {
            expectReply(now);
            beats.add(now);
            var heartbeat = WriteRequest.newBuilder()
                    .setSent(isHolding() ? clock.millisAt(now) : 0)
                    .setHeldMs(toMillis(heldNanos));
            send(Slices.of(tellMissing(heartbeat, now).build().toByteArray()));
        }

        void handOver(Handover some, long waitedNanos, long now) {
            handsOver = true;
            var request = WriteRequest.newBuilder()
                    .addAllWrites(some.writes)
                    .setGivenUpMs(Math.max(1, toMillis(now - some.droppedNanos)))
                    .setWaitingMs(toMillis(waitedNanos));
            offer(request, now, reply -> {
                handsOver = false;
                if (reply.getTakenOver()) {
                    listener.onHandedOver(some);
                    onNamed(waitedNanos + loop.now() - now);
                }
            });
        }

        void name(Names.Offer some, long now) {
            var request = WriteRequest.newBuilder()
                    .addAllWrites(some.writes)
                    .setWaitingMs(1 + toMillis(some.waitedNanos))
                    .setSent(clock.millisAt(now));
            offer(request, now, reply -> {
                some.onAnswer(reply.getTakenOver(), loop.now());
                if (reply.getTakenOver()) {
                    onNamed(some.waitedNanos + loop.now() - now);
                }
            });
        }

        void tellSettled(long now) {
            List<Long> numbers = wasHeard() ? settled.next(gateway, telling) : List.of();
            if (creditNanos == 0) {
                settled.forget(gateway, numbers);
            } else if (!numbers.isEmpty()) {
                telling.addAll(numbers);
                var request = WriteRequest.newBuilder().addAllSettled(numbers).setSent(clock.millisAt(now));
                offer(request, now, reply -> {
                    numbers.forEach(telling::remove);
                    settled.forget(gateway, numbers);
                });
            }
        }

        private void offer(WriteRequest.Builder request, long now, Consumer<WriteReply> whenAnswered) {
            offers.put(++lastNumber, whenAnswered);
            send(Slices.of(
                    tellMissing(request.setNumber(lastNumber), now).build().toByteArray()));
        }

        /** The new word goes out at once, since pongs wait for the last. */
        private void onNamed(long waitedNanos) {
            links.forEach(link -> link.toldHeldNanos = -HEARTBEAT_NANOS);
            listener.onNamed(waitedNanos);
        }

        private WriteRequest.Builder tellMissing(WriteRequest.Builder request, long now) {
            if (creditNanos > 0 && (toldHolding || isHolding())) {
                toldHolding = isHolding();
                withMissing(request, now).setSender(sender);
            }
            return request;
        }

        /** The link stays, so a false alarm costs one repeated request, whose writes end as duplicates. */
        void giveUpOverdue(long now) {
            for (Request request : unanswered.values()) {
                long lagNanos = done.lagNanos(request.number);
                if (lagNanos <= 2 * usualNanos && now - settledNanos < usualNanos) {
                    return; // Where all are slow, they differ by more.
                }
                boolean overdue = lagNanos >= Front.LOST_NANOS || hasWaitedAlone(request);
                if ((!overdue && lagNanos < Front.LATE_NANOS) || (isLive(now) && areAllBehind(this, now))) {
                    return;
                }
                probation.impose(gateway);
                Batch batch = request.batch;
                // Further copies of a large request would only share a narrow uplink with the first two.
                boolean crowds = request.failures >= 2 && mayBeOnItsWay(request);
                if (overdue && batch != null && !crowds && mayRepeat(batch, now)) {
                    request.batch = null;
                    batch.failedAt = gateway;
                    listener.onLost(batch, gateway + " did not answer in time");
                }
            }
        }

        void tick(long now, boolean anyLive, boolean wanted) {
            Request oldest =
                    unanswered.isEmpty() ? null : unanswered.values().iterator().next();
            long patience =
                    wasHeard() && links.stream().anyMatch(link -> link.isLive(now)) ? SILENCE_NANOS : PATIENCE_NANOS;
            if (oldest != null && mayBeOnItsWay(oldest)) {
                patience = PATIENCE_NANOS << Math.min(oldest.failures, 3);
            }
            if (oldest == null && anyLive && (!wanted || isSpare(now))) {
                end(Status.OK);
            } else if ((owes() && loop.awakeNanosSince(quietSinceNanos()) >= patience)
                    || (oldest != null && loop.awakeNanosSince(oldest.sentNanos) >= REPLY_NANOS)) {
                end(Status.DEADLINE_EXCEEDED);
            } else if (isHeartbeatDue(now)) {
                beat(0, now);
            }
        }

        @Override
        protected Metadata headers() {
            Metadata headers = super.headers();
            headers.put(WriteHeaders.DIALED, Addresses.dialed(gateway));
            headers.put(WriteHeaders.RUN, Long.toHexString(sender));
            if (hasteNanos > 0) {
                headers.put(WriteHeaders.PATIENCE_MS, PATIENCE_MS);
            }
            return headers;
        }

        @Override
        protected void onMessage(byte[] message, int length) throws IOException {
            WriteReply reply = Packing.unpack(WriteReply.parser().parseFrom(message, 0, length));
            Consumer<WriteReply> offer = offers.isEmpty() ? null : offers.remove(reply.getNumber());
            if (offer != null) {
                offer.accept(reply);
                return;
            }
            packingRead = Math.max(packingRead, reply.getPacking());
            takesNotLive |= reply.getTakesNotLive();
            Request request = unanswered.get(reply.getNumber());
            Batch batch = request == null ? null : request.batch;
            if (batch != null
                    && reply.getAllAppliedAt() == 0
                    && (reply.getOutcomesCount() != batch.size() || reply.getSnapshotsCount() != batch.size())) {
                throw new IOException(reply.getOutcomesCount() + " outcomes for " + batch.size() + " writes");
            }
            unanswered.remove(reply.getNumber());
            answeredBytes += request == null ? 0 : request.bytes;
            unansweredBytes -= request == null ? 0 : request.bytes;
            Long sentNanos = request == null ? beats.poll() : Long.valueOf(request.sentNanos);
            if (sentNanos != null) {
                clock.onReply(reply.getTime(), sentNanos, loop.now());
                leastRoundTripNanos = Math.min(leastRoundTripNanos, loop.now() - sentNanos);
            }
            if (reply.getCreditMs() != 0) {
                creditNanos = reply.getCreditMs() * Loop.MILLI;
            }

            if (request != null) {
                settle(request, reply);
            }
            if (batch != null) {
                onReply(batch, reply);
            }
            listener.onRoom();
        }

        @Override
        protected void onReady() {
            listener.onRoom();
        }

        @Override
        protected void onEnd(Status status) {
            links.remove(this);
            backoff.failed(gateway, loop.now(), 0);
            String reason = new Failure(gateway, status).message();
            if (!status.isOk()) {
                trouble = new Failure(gateway, status);
            }
            for (Request request : unanswered.values()) {
                if (request.batch != null) {
                    listener.onLost(request.batch, reason);
                }
            }
            if (directory.isDeniedByAll(status) && links.stream().noneMatch(Link::wasHeard)) {
                listener.onDenied(reason);
            }
        }

        /** What is on its way to a far gateway or back, or lies here unread, keeps nobody waiting there. */
        private void settle(Request request, WriteReply reply) {
            long now = loop.now();
            boolean failed = hasFailed(reply);
            serves = !failed;
            isCutOff = failed && reply.getTime() == 0 && directory.mayBeBalancer(gateway);
            if (failed) {
                window.onFailed(request.ticket, creditNanos + leastRoundTripNanos, now);
                if (reply.getCreditMs() == 0) {
                    // It was refused at the door, which is so quick that all later writes would cross the link in vain.
                    Window.Ticket kept = window.take(request.ticket.weight(), now);
                    loop.schedule(reply.getRetryAfterMs() * Loop.MILLI, () -> window.onTurnedAway(kept));
                }
            } else {
                window.onAnswered(request.ticket, creditNanos + leastRoundTripNanos + loop.lateNanos(), now);
                tookNanos = now - request.sentNanos;
                usualNanos = done.lagNanos(request.number) == 0 ? tookNanos : usualNanos;
                settledNanos = now;
            }
        }

        /** A gateway that fails a whole request may be cut off, or have woken from a pause. Another is tried at once. */
        private void onReply(Batch batch, WriteReply reply) {
            if (reply.getAllAppliedAt() != 0) {
                done.reach(reply.getNumber());
                listener.onAllApplied(batch, reply.getAllAppliedAt());
                return;
            }
            long now = loop.now();
            boolean failed = hasFailed(reply);
            if (failed) {
                probation.impose(gateway);
                batch.failedAt = gateway;
            } else if (reply.getSnapshotsList().stream().anyMatch(snapshot -> snapshot != 0)) {
                done.reach(reply.getNumber());
            }
            listener.onReply(batch, reply, failed && batch.failures == 0 && mayRepeat(batch, now));
        }

        private boolean mayBeOnItsWay(Request request) {
            return request.bytes >= LARGE_BYTES
                    && answeredBytes - request.answeredBefore < (long) WIDE_UPLINK_TIMES * request.bytes;
        }

        private boolean hasWaitedAlone(Request request) {
            return loop.awakeNanosSince(request.sentNanos) >= ALONE_NANOS
                    && links.stream()
                            .noneMatch(other -> other != this
                                    && other.newestNumber > request.number
                                    && other.unanswered.containsKey(other.newestNumber));
        }

        private boolean mayRepeat(Batch batch, long now) {
            return now - batch.oldestNanos() < hasteNanos
                    && links.stream()
                            .anyMatch(other -> other != this
                                    && other.isLive(now)
                                    && (other.gateway.equals(gateway) || !probation.holds(other.gateway)))
                    && repeats.spend(batch.size(), MOST_SAVED_REPEATS);
        }

        private boolean isHeartbeatDue(long now) {
            return !unanswered.isEmpty() && beats.isEmpty() && now - quietSinceNanos() >= HEARTBEAT_NANOS;
        }

        private boolean owes() {
            return !beats.isEmpty() || !unanswered.isEmpty();
        }

        private void expectReply(long now) {
            if (!owes()) {
                owedSinceNanos = now;
            }
        }

        private long quietSinceNanos() {
            return Math.max(heardNanos(), owedSinceNanos);
        }
    }
}
