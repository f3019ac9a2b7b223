package io.starling.cluster.debts;

import static io.starling.cluster.debts.Audit.ROUND_NANOS;
import static io.starling.cluster.debts.Debts.AUDIT_NANOS;

import io.starling.cluster.debts.Debts.Owed;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Debt;
import io.starling.cluster.wire.DebtMessage;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the debts that are too many for the leader, and asks the copies about them itself. Most have been paid by a retry.
 * The others go on to {@link Debts} as that has room.
 *
 * <p>No write is taken for paid unchecked. Results are stale while the sieve is behind, and for the whole life of a debt
 * that it had no room for.
 *
 * <p>Until a debt is due it is a <em>doubt</em>, which holds pongs back. So the sieve checks each one early.
 */
public final class Sieve {
    /** The leader checks so many of one node in time. */
    private static final int FEW_DEBTS = 1024;

    private static final int MOST_ASKED_BYTES = 128 << 10;
    private static final long MOST_KEPT_BYTES = 64 << 20;
    private static final int ROOM_PARTS = 16;

    /** While nothing gets paid the ledger may be overloaded, so it is asked about only so many. */
    private static final int PROBES = 8;

    /** So asking speeds up only while most answers are "paid", and costs about as much as the refused writes did. */
    static final int ASKS_PER_PAYMENT = 2;

    /** One for each copy. */
    private static final int TRIES = 3;

    private static final class Asked {
        final Owed owed;
        final Bundle bundle;
        String copy = "";
        int ticks;
        int askedAtTick;

        Asked(Bundle bundle) {
            this.bundle = bundle;
            owed = bundle.next();
        }
    }

    private final Env env;
    private final Debts debts;
    private final IntFunction<List<String>> copies;
    private final IntSupplier growthLimit;
    private final long mostKeptBytes;

    // Guarded by this.
    private final PriorityQueue<Bundle> kept =
            new PriorityQueue<>((one, other) -> Long.signum(one.lateNanos - other.lateNanos));
    private long keptBytes;
    private boolean ticking;

    // Only the actor's thread uses these.
    private final Map<Long, Asked> asked = new LinkedHashMap<>();

    /** How many of each bundle are among them. Each beat looks at these, since the debts are thousands. */
    private final Map<Bundle, Integer> askedBundles = new LinkedHashMap<>();

    /** Those whose last question had had time for its answer at the last tick, oldest first. Some are paid by now. */
    private final ArrayDeque<Long> overdueTokens = new ArrayDeque<>();

    /** For each node that has left a debt open, the number of that failure. The oldest is asked first. */
    private final Map<String, Long> failures = new HashMap<>();

    private long failed;
    private final Map<String, DebtMessage.Builder> questions = new TreeMap<>();
    private int askedBytes;
    private long lastToken;
    private int silentTicks;
    private long excusedUntilNanos;
    private long excusedBehindNanos;
    private long turnNanos;
    private boolean wasBehind;

    /** @param copies gives the nodes that keep a shard */
    public Sieve(Env env, Debts debts, IntFunction<List<String>> copies, IntSupplier growthLimit) {
        this.env = env;
        this.debts = debts;
        this.copies = copies;
        this.growthLimit = growthLimit;
        mostKeptBytes = Math.min(MOST_KEPT_BYTES, env.room().limitBytes() / ROOM_PARTS);
        excusedUntilNanos = env.nanos();
        turnNanos = env.nanos();
        lastToken = env.incarnation();
    }

    /** Whether all that was added has been found paid, or has lapsed. Any thread may ask. */
    public synchronized boolean isEmpty() {
        return !ticking;
    }

    /** Takes what {@link Debts#add} does, but any number. Returns what to run if they apply after all. Any thread may call it. */
    public Runnable add(List<Owed> writes, long dueNanos, long lapseNanos) {
        long now = env.nanos();
        var bundle =
                new Bundle(writes, dueNanos, now + Math.max(dueNanos - now + ROUND_NANOS, AUDIT_NANOS), lapseNanos);
        if (debts.count() + writes.size() <= FEW_DEBTS && bundle.bytes() <= MOST_ASKED_BYTES) {
            handOn(writes, dueNanos, lapseNanos);
        } else if (bundle.hasNext()) {
            keep(bundle);
        }
        return () -> spare(bundle);
    }

    private synchronized void spare(Bundle bundle) {
        bundle.skipRest();
    }

    /** The age of the oldest write in doubt, or 0. Only the actor's thread may ask. */
    public synchronized long doubtNanos() {
        long now = env.nanos();
        if (!ticking || rests(now)) {
            return ticking ? Debts.GRACE_NANOS : 0;
        }
        return Stream.concat(askedBundles.keySet().stream(), kept.stream().filter(Bundle::hasNext))
                .mapToLong(bundle -> now - bundle.dueNanos + Debts.GRACE_NANOS)
                .filter(ageNanos -> ageNanos < Debts.GRACE_NANOS + AUDIT_NANOS)
                .reduce(0, Math::max);
    }

    private void handOn(List<Owed> writes, long dueNanos, long lapseNanos) {
        debts.add(writes, dueNanos, lapseNanos);
        long auditedNanos = dueNanos + AUDIT_NANOS;
        if (auditedNanos - env.nanos() > 0 && !writes.isEmpty()) {
            keep(new Bundle(writes, dueNanos, auditedNanos, auditedNanos));
        }
    }

    private synchronized void keep(Bundle bundle) {
        if (keptBytes + bundle.bytes() <= mostKeptBytes) {
            kept.add(bundle);
            charge(bundle.bytes());
        } else if (!bundle.isHandedOn() && !debts.isStaleUntil(bundle.lapseNanos)) {
            // A little longer, so that the refusals which follow need not be read.
            debts.add(List.of(Owed.UNNAMED), bundle.dueNanos, bundle.lapseNanos + AUDIT_NANOS);
        }
        if (!ticking) {
            ticking = true;
            env.execute(this::tick);
        }
    }

    /** Takes a copy's answer. The copy may be this node's own, and cut off with it, so only a payment shows touch. */
    public void onFindings(DebtMessage findings) {
        if (findings.getPaidCount() > 0) {
            onHeard();
        }
        int before = asked.size();
        for (long token : findings.getPaidList()) {
            Asked paid = asked.remove(token);
            if (paid != null) {
                count(paid, -1);
            }
        }
        if (!rests(env.nanos())) {
            takeOverdue(ASKS_PER_PAYMENT * (before - asked.size()))
                    .forEach(each -> ask(each.getKey(), each.getValue()));
            askAboutMore();
        }
    }

    /** No answer matters while results stay stale anyway, and the writes need what a check would take. */
    private boolean rests(long nowNanos) {
        return debts.isStaleUntil(nowNanos + 2 * AUDIT_NANOS);
    }

    /** The leader has answered. A node that was out of touch gets time to catch up. */
    public void onHeard() {
        if (!isInTouch()) {
            excuse(env.nanos());
        }
        silentTicks = 0;
    }

    /** It goes on for as long as the backlog shrinks fast. */
    private void excuse(long nowNanos) {
        excusedUntilNanos = nowNanos + Debts.GRACE_NANOS;
        excusedBehindNanos = behindNanos(nowNanos) - AUDIT_NANOS;
    }

    /**
     * Call it at each cut, so that a pause of this node shows. Most writes that waited through one have applied elsewhere,
     * so the sieve gets time to catch up. That holds no debt back, and further pauses give it no further time.
     */
    public void onTurn() {
        long now = env.nanos();
        if (now - turnNanos > 2 * AUDIT_NANOS && !wasBehind) {
            excusedUntilNanos = now + Debts.GRACE_NANOS;
        }
        turnNanos = now;
    }

    private boolean isInTouch() {
        return silentTicks * ROUND_NANOS <= AUDIT_NANOS;
    }

    private void tick() {
        onTurn();
        if (rests(env.nanos())) {
            silentTicks = 0;
            dropSpent();
        } else {
            review(env.nanos());
        }
        if (goesOnTicking()) {
            env.schedule(ROUND_NANOS, this::tick);
        }
    }

    private void review(long now) {
        silentTicks = asked.isEmpty() ? 0 : silentTicks + 1;
        reviewAsked(now);
        askOtherCopies();
        askAboutMore();
        long behindNanos = behindNanos(now);
        wasBehind = behindNanos >= 0;
        if (wasBehind && now - excusedUntilNanos >= 0 && behindNanos < excusedBehindNanos) {
            excuse(now);
        } else if (!wasBehind || now - excusedUntilNanos >= 0) {
            excusedBehindNanos = 0;
        }
        if (wasBehind && isInTouch() && now - excusedUntilNanos >= 0) {
            debts.add(List.of(Owed.UNNAMED), now, now + AUDIT_NANOS);
        }
    }

    /** Drops those that have lapsed, hands on those that are due while there is room, and lists the overdue. */
    private void reviewAsked(long nowNanos) {
        // Those that went straight there, and are not due yet, may take up half of the room.
        int room = 2 * FEW_DEBTS - debts.count();
        overdueTokens.clear();
        for (Iterator<Map.Entry<Long, Asked>> all = asked.entrySet().iterator(); all.hasNext(); ) {
            Map.Entry<Long, Asked> entry = all.next();
            Asked each = entry.getValue();
            Bundle bundle = each.bundle;
            boolean lapsed = nowNanos - bundle.lapseNanos >= 0;
            boolean due = ++each.ticks > TRIES && bundle.dueNanos - nowNanos <= 2 * ROUND_NANOS;
            boolean goes = room > 0 && due && !lapsed && !bundle.isHandedOn();
            if (goes) {
                handOn(List.of(each.owed), bundle.dueNanos, bundle.lapseNanos);
                room--;
            }
            if (goes || lapsed) {
                all.remove();
                count(each, -1);
            } else if (each.ticks - each.askedAtTick > 1) {
                overdueTokens.add(entry.getKey());
            }
        }
    }

    private void count(Asked debt, int more) {
        askedBytes += more * debt.owed.row().size();
        askedBundles.merge(debt.bundle, more, Integer::sum);
        askedBundles.remove(debt.bundle, 0);
    }

    /** The copy that was asked may be lost, or behind the others. */
    private void askOtherCopies() {
        var overdue = takeOverdue(PROBES);
        overdue.forEach(each -> failures.put(each.getValue().copy, ++failed));
        overdue.forEach(each -> ask(each.getKey(), each.getValue()));
    }

    /** It follows every answer, and the cuts wait behind those. So it must not pass over all that has been asked. */
    private List<Map.Entry<Long, Asked>> takeOverdue(int most) {
        List<Map.Entry<Long, Asked>> taken = new ArrayList<>();
        while (taken.size() < most && !overdueTokens.isEmpty()) {
            Long token = overdueTokens.remove();
            Asked unpaid = asked.get(token);
            if (unpaid != null) {
                taken.add(Map.entry(token, unpaid));
            }
        }
        return taken;
    }

    private void askAboutMore() {
        for (Asked next = takeNext(); next != null; next = takeNext()) {
            asked.put(++lastToken, next);
            count(next, 1);
            ask(lastToken, next);
        }
        questions.forEach((node, question) -> env.send(
                new Address(node, Address.LEDGER),
                Envelope.newBuilder()
                        .setDebts(question.setGrowthLimit(growthLimit.getAsInt()))
                        .build()));
        questions.clear();
    }

    private void ask(long token, Asked about) {
        about.askedAtTick = about.ticks;
        int shard = about.owed.shard();
        about.copy = copies.apply(shard).stream()
                .min(Comparator.comparing(node -> failures.getOrDefault(node, 0L)))
                .orElse("");
        if (!about.copy.isEmpty() && env.hasRoom(new Address(about.copy, Address.LEDGER), Traffic.LIVE)) {
            questions
                    .computeIfAbsent(about.copy, node -> DebtMessage.newBuilder())
                    .addDebts(Debt.newBuilder().setToken(token).setShard(shard).setRow(about.owed.row()));
        }
    }

    private synchronized void dropSpent() {
        long now = env.nanos();
        while (!kept.isEmpty() && (!kept.element().hasNext() || now - kept.element().lapseNanos >= 0)) {
            charge(-kept.remove().bytes());
        }
    }

    private synchronized @Nullable Asked takeNext() {
        dropSpent();
        boolean isTime = !kept.isEmpty() && kept.element().lateNanos - env.nanos() <= Debts.GRACE_NANOS;
        return isTime && askedBytes < MOST_ASKED_BYTES ? new Asked(kept.element()) : null;
    }

    /** Negative unless it is behind. */
    private synchronized long behindNanos(long nowNanos) {
        return Stream.concat(askedBundles.keySet().stream(), Stream.ofNullable(kept.peek()))
                .filter(bundle -> bundle.isLate(nowNanos))
                .mapToLong(bundle -> nowNanos - bundle.lateNanos)
                .reduce(-1, Math::max);
    }

    private synchronized boolean goesOnTicking() {
        ticking = !kept.isEmpty() || !asked.isEmpty();
        return ticking;
    }

    private void charge(long bytes) {
        keptBytes += bytes;
        env.room().charge(bytes);
    }
}
