package io.starling.cluster.simulation;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResults;
import io.starling.client.Writes;
import io.starling.cluster.env.Level;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Cluster.Gateway;
import io.starling.cluster.simulation.Earshot.Knowledge;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.model.WriteRules;
import io.starling.verify.fresh.DueWrites;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Phones that report and services that mark. Each write is retried until it has an outcome, so the outcomes tell when
 * it applied. The exception is a plain report, which a phone's next one may overtake. A mark without a key may apply
 * at each attempt, so it gets only one. Some removals and reports with tags are held back until the next report has applied.
 * Half of the phones skip seqs, and from level 7 on some removals use the seq of a report again.
 */
final class Writers {
    private static final long TIMEOUT_NANOS = World.millis(700);
    private static final long KEY_MICROS = 10_000_000;

    /** Once one node has a level, every batch that still commits has it too within this time. */
    private static final long RISE_NANOS = World.millis(3000);

    private static final int REQUESTS_PER_OBSTRUCTED = 5;
    private static final long LONGEST_REST_NANOS = World.millis(2000);

    private static final int MAX_OPEN_MARKS = 4;
    private static final int MAX_OPEN_REPORTS = 3;

    /** One write, through all its attempts. */
    private static final class Errand {
        final Write write;
        Outcome outcome = Outcome.UNKNOWN;
        long snapshot;
        boolean open = true;
        boolean queued = true;
        boolean reusesKey;
        boolean reusesSeq;

        /** It was overtaken below level 7, so nothing proves it the first with its seq. */
        boolean mayLackProof;

        /** For each attempt that may have applied it, when it reached a gateway. */
        final List<Long> arrivals = new ArrayList<>();

        int attempts;
        int unrefusedAttempts;

        /** Of each attempt that has had its reply from a gateway: the last snapshot at which it can have applied. */
        final List<Long> lastChances = new ArrayList<>();

        /** The latest of those among its unknown outcomes. */
        long unknownUntil;

        boolean appliedByKnownAttempt;

        /** The library has sent it more than once in one call. */
        boolean hiddenAttempts;

        /** The newest snapshot that any client had seen when the write was made, or sent after nothing but refusals. */
        long absentAt;

        long bornNanos;
        long restsUntilNanos;
        Consumer<History.Try> tries = ignored -> {};

        /** The older write that is sent once this one has its outcome. */
        @Nullable
        Write overtakes;

        /** Whether a newer report had applied before it was first sent, and the first snapshot that said so. */
        boolean late;

        long supersededAt = Long.MAX_VALUE;

        Errand(Write write) {
            this.write = write;
        }

        Timeline.Doubt doubt(boolean isLate) {
            return new Timeline.Doubt(
                    write, absentAt, lastChances.size() == attempts ? unknownUntil : Long.MAX_VALUE, isLate);
        }

        boolean lacksKey() {
            return write.hasMark() && write.getMark().getKey().isEmpty();
        }
    }

    private static final class Phone {
        final List<Errand> reports = new ArrayList<>();
        long epoch;
        long seq;
        int openMarks;

        /** Those that only the library has sent, in the order of the calls, which must be that of their snapshots. */
        final List<Errand> inOrder = new ArrayList<>();

        long nextSeq(String id) {
            seq += id.hashCode() % 2 == 0 ? 1 : 1000 + Math.floorMod(seq, 977);
            return seq;
        }

        /** Tags, fields, expiry and removals outlast a report or end it, so the oracle must learn when they applied. */
        boolean mayReport() {
            List<Write> open = reports.stream()
                    .filter(errand -> errand.open)
                    .map(errand -> errand.write)
                    .toList();
            return open.size() < MAX_OPEN_REPORTS
                    && reports.stream().noneMatch(errand -> errand.open && errand.overtakes != null)
                    && open.stream()
                            .allMatch(write -> write.getOp() == Write.Op.UPDATE
                                    && !write.hasTags()
                                    && !write.hasFields()
                                    && !write.hasTtlSeconds());
        }

        List<Errand> reportsAfter(Errand report) {
            return reports.subList(reports.indexOf(report) + 1, reports.size());
        }
    }

    private final World world;
    private final Cluster cluster;
    private final Inputs inputs;
    private final History history;
    private final SplittableRandom random;
    private final Map<String, Phone> phones = new HashMap<>();
    private final List<Errand> errands = new ArrayList<>();
    private final List<Errand> queue = new ArrayList<>();
    private final List<Gateway> awaited = new ArrayList<>();
    private final @Nullable StarlingClient library;

    /** Whether some refused writes are never sent again. Results are then rightly stale for a while. */
    boolean givesUp = true;

    /** Such a removal may be invalid. If an attempt of it has failed before, results are rightly stale until that lapses. */
    boolean reusesSeqs = true;

    /** With one, each write counts for freshness from its first try. */
    @Nullable
    Earshot earshot;

    Habit habit = Habit.FAILS_OVER;

    /** Until then, some requests wait behind their sender's other traffic, so that a healthy gateway refuses them. */
    long obstructsUntilNanos;

    /**
     * While the recovery from its loss is timed, first tries still go to it, but no retry does, and nobody gives up. Either would
     * leave a write missing, so that results must be stale.
     */
    @Nullable
    String lostNode;

    /** Hears of each write's first acknowledgement, with the time at which that write was made. */
    LongConsumer onAcknowledged = bornNanos -> {};

    private final List<Errand> shelved = new ArrayList<>();
    private @Nullable String onlyNode;
    private long levelSevenNanos;
    private int libraryCalls;
    private int open;

    /** With a library, half of the attempts go through that, and it may make several of its own for each. */
    Writers(Cluster cluster, Inputs inputs, History history, @Nullable StarlingClient library) {
        this.library = library;
        this.world = cluster.world;
        this.cluster = cluster;
        this.inputs = inputs;
        this.history = history;
        this.random = world.random().split();
        inputs.ids.forEach(id -> phones.put(id, new Phone()));
    }

    /** Sends a few new writes. Racing claims go through different gateways, and so do some pairs of reports. */
    void write() {
        if (cluster.releases.reached() < Level.SEVEN) {
            levelSevenNanos = world.nanos() + RISE_NANOS;
        }
        for (int count = random.nextInt(1, 10); count > 0; count--) {
            String id = inputs.id();
            Phone phone = phones.get(id);
            int kind = random.nextInt(20);
            if (kind < 3 && phone.openMarks < MAX_OPEN_MARKS) {
                mark(phone, id, kind == 0);
                if (kind == 0) {
                    retry();
                    mark(phone, id, true);
                }
            } else if (kind == 6 && !errands.isEmpty()) {
                reuseKey(errands.get(errands.size() - 1 - random.nextInt(Math.min(errands.size(), 200))));
            } else if (kind == 7 && phone.reports.stream().noneMatch(errand -> errand.open)) {
                reportOutOfOrder(phone, id);
            } else if (kind == 3 && !phone.reports.isEmpty()) {
                Errand old = phone.reports.get(random.nextInt(phone.reports.size()));
                if (old.snapshot != 0) {
                    queue.add(old);
                    reuseSeq(old.write);
                }
            } else {
                report(phone, id);
                if (kind == 4) {
                    retry();
                }
                if (kind == 4 || kind == 5) {
                    report(phone, id);
                }
            }
        }
        retry();
    }

    private void report(Phone phone, String id) {
        if (!phone.mayReport()) {
            return;
        }
        if (random.nextInt(20) == 0) {
            phone.epoch++;
            phone.seq = -1;
        }
        phone.reports.add(begin(inputs.report(id, phone.epoch, phone.nextSeq(id), history.newestSnapshot())));
    }

    private void reportOutOfOrder(Phone phone, String id) {
        Write first;
        do {
            first = inputs.report(id, phone.epoch, phone.nextSeq(id), history.newestSnapshot());
        } while (first.getOp() == Write.Op.UPDATE && !first.hasTags() && !first.hasFields());
        Errand second = begin(inputs.report(id, phone.epoch, phone.nextSeq(id), history.newestSnapshot()));
        second.overtakes = first;
        phone.reports.add(second);
    }

    private void mark(Phone phone, String id, boolean claim) {
        phone.openMarks++;
        begin(inputs.mark(id, claim));
    }

    /** Sends another mark with the key of this write, if that is a recent mark. A release's key binds no other mark. */
    private void reuseKey(Errand used) {
        if (used.write.hasMark()
                && WriteRules.needsKey(used.write.getMark())
                && used.snapshot > Math.max(0, history.newestSnapshot() - KEY_MICROS)) {
            var other = used.write.toBuilder();
            other.getMarkBuilder().addAdd("rare");
            phones.get(other.getId()).openMarks++;
            begin(other.build()).reusesKey = true;
        }
    }

    /** The history never hears of this removal, so any effect of it shows in the answers. */
    private void reuseSeq(Write applied) {
        if (reusesSeqs && applied.getOp() == Write.Op.UPDATE && world.nanos() >= levelSevenNanos) {
            begin(Writes.remove(applied.getId(), applied.getSeq())
                            .setEpoch(applied.getEpoch())
                            .build())
                    .reusesSeq = true;
        }
    }

    private Errand begin(Write write) {
        var errand = new Errand(write);
        errand.absentAt = history.newestSnapshot();
        errand.bornNanos = world.nanos();
        if (earshot != null) {
            errand.tries = history.triesOf(write);
        }
        errands.add(errand);
        queue.add(errand);
        open++;
        return errand;
    }

    /** From now on the senders fail over, as they must for every write to get its outcome, and for results to stay fresh. */
    void settle() {
        habit = Habit.FAILS_OVER;
        queue.addAll(shelved);
        shelved.clear();
        retry();
    }

    private Optional<Gateway> nextGateway() {
        if (habit == Habit.NEVER_FAILS_OVER && onlyNode != null) {
            return Optional.ofNullable(cluster.gatewayAt(onlyNode));
        }
        Optional<Gateway> any = cluster.anyGateway();
        any.ifPresent(gateway -> onlyNode = gateway.machine.name());
        return any;
    }

    /** Sends what waits for an attempt. */
    void retry() {
        if (queue.isEmpty()) {
            return;
        }
        if (library != null && random.nextBoolean()) {
            new Attempt(List.copyOf(queue)).sendThrough(library);
            queue.clear();
            return;
        }
        nextGateway().map(cluster::behind).map(this::failOver).ifPresent(gateway -> {
            new Attempt(List.copyOf(queue)).sendTo(gateway);
            queue.clear();
        });
    }

    private Gateway failOver(Gateway chosen) {
        if (!chosen.machine.name().equals(lostNode) || queue.stream().allMatch(errand -> errand.attempts == 0)) {
            return chosen;
        }
        return cluster.servingGateways().stream()
                .filter(other -> !other.equals(chosen))
                .findFirst()
                .orElse(chosen);
    }

    /** Whether every write has its outcome, and every gateway that still runs has replied. */
    boolean done() {
        return open == 0 && libraryCalls == 0 && awaited.stream().noneMatch(Gateway::alive);
    }

    /** Hands the outcomes to the history, and returns how many writes applied. */
    int finish() {
        phones.values().forEach(this::checkOrder);
        int applied = 0;
        for (Errand errand : errands) {
            if (errand.lacksKey()
                    && (errand.hiddenAttempts || (errand.snapshot == 0 && errand.unrefusedAttempts > 0))) {
                history.doubted(errand.doubt(false));
            }
            if (errand.snapshot != 0) {
                if (errand.arrivals.isEmpty()) {
                    throw broken(errand, "was called a duplicate, but no attempt can have applied it");
                }
                if (errand.snapshot <= errand.absentAt) {
                    throw broken(errand, "can only have applied by an attempt that was refused");
                }
                if (errand.lastChances.size() == errand.attempts
                        && errand.snapshot > Collections.max(errand.lastChances)) {
                    throw broken(
                            errand, "applied after the last snapshots that its replies named, " + errand.lastChances);
                }
                long arrivedByNanos = errand.arrivals.get(errand.arrivals.size() - 1);
                history.settled(
                        new Timeline.Event(errand.write, errand.snapshot, errand.outcome == Outcome.APPLIED),
                        arrivedByNanos);
                applied++;
            } else if (errand.outcome == Outcome.SUPERSEDED && errand.late) {
                history.settled(Timeline.Event.late(errand.write, errand.supersededAt), world.nanos());
                if (errand.unrefusedAttempts > 1 || errand.hiddenAttempts) {
                    history.doubted(errand.doubt(true));
                }
            } else if (errand.outcome == Outcome.SUPERSEDED) {
                if (phones.get(errand.write.getId()).reportsAfter(errand).stream()
                        .allMatch(later -> later.snapshot == 0)) {
                    throw broken(errand, "was overtaken by no report that applied");
                }
                if (!errand.arrivals.isEmpty()) {
                    history.doubted(errand.doubt(false));
                }
            }
        }
        return applied;
    }

    private void checkOrder(Phone phone) {
        long latest = 0;
        for (Errand errand : phone.inOrder) {
            if (errand.attempts == 1 && errand.snapshot != 0) {
                if (errand.snapshot < latest) {
                    throw broken(errand, "overtook an earlier write through the library");
                }
                latest = errand.snapshot;
            }
        }
    }

    @Override
    public String toString() {
        return open + " writes without an outcome, "
                + awaited.stream().filter(Gateway::alive).count() + " requests without a reply";
    }

    private Violation broken(Errand errand, String how) {
        return new Violation(
                Promise.DURABLE,
                "at %d ms, a write that was %s at %d %s: %s"
                        .formatted(world.nanos() / 1_000_000, errand.outcome, errand.snapshot, how, errand.write));
    }

    private void close(Errand errand) {
        if (errand.open) {
            errand.open = false;
            open--;
            if (errand.write.getOp() == Write.Op.MARK) {
                phones.get(errand.write.getId()).openMarks--;
            }
            if (errand.overtakes != null) {
                Errand overtaken = begin(errand.overtakes);
                overtaken.late = errand.snapshot != 0;
                overtaken.mayLackProof = overtaken.late && errand.bornNanos < levelSevenNanos;
                List<Errand> reports = phones.get(errand.write.getId()).reports;
                reports.add(reports.indexOf(errand), overtaken);
            }
        }
    }

    /** One request, or one call of the library. */
    private final class Attempt {
        private final List<Errand> batch;
        private final boolean[] settledBefore;
        private long arrivedNanos;
        private long newestBefore;
        private boolean replied;

        Attempt(List<Errand> batch) {
            this.batch = batch;
            this.settledBefore = new boolean[batch.size()];
            for (int i = 0; i < batch.size(); i++) {
                Errand errand = batch.get(i);
                errand.queued = false;
                errand.attempts++;
                if (errand.unrefusedAttempts++ == 0) {
                    errand.absentAt = history.newestSnapshot();
                }
                settledBefore[i] = errand.snapshot != 0;
            }
        }

        void sendTo(Gateway gateway) {
            awaited.add(gateway);
            long sentNanos = world.nanos();
            countOnceHeard(gateway, sentNanos);
            boolean isObstructed = sentNanos < obstructsUntilNanos && random.nextInt(REQUESTS_PER_OBSTRUCTED) == 0;
            if (isObstructed) {
                batch.forEach(errand -> errand.restsUntilNanos = sentNanos + random.nextLong(LONGEST_REST_NANOS));
            }
            gateway.call(() -> {
                newestBefore = history.newestSnapshot();
                onArrival();
                var request = WriteRequest.newBuilder().addAllWrites(writes()).build();
                WritePort port = gateway.in(history.space).writes();
                // A paused node reads it much later.
                var arrival = new Arrival(
                        port.nanos() - (world.nanos() - sentNanos),
                        isObstructed ? Arrival.Kind.OBSTRUCTED : Arrival.Kind.LIVE);
                port.write(request, arrival, reply -> onReply(gateway, reply));
            });
            world.after(TIMEOUT_NANOS, () -> {
                if (!replied) {
                    batch.forEach(this::requeue);
                }
            });
        }

        /** Nobody knows when the library's requests arrived, but that it was before it gave their outcomes. */
        void sendThrough(StarlingClient client) {
            libraryCalls++;
            newestBefore = history.newestSnapshot();
            batch.forEach(errand -> phones.get(errand.write.getId()).inOrder.add(errand));
            onArrival();
            count(new Knowledge(0, true), world.nanos(), world.nanos());
            client.write(writes(), results -> world.after(0, () -> onResults(results)));
        }

        private void countOnceHeard(Gateway gateway, long sentNanos) {
            if (earshot != null) {
                earshot.whenDue(
                        gateway,
                        knownNanos -> count(
                                new Knowledge(knownNanos, false), sentNanos, world.nanos() - History.FRESH_NANOS));
            }
        }

        private void count(Knowledge needed, long sentNanos, long fromNanos) {
            var attempt = new History.Try(new DueWrites.Try(sentNanos / 1000, fromNanos / 1000), needed);
            batch.stream()
                    .filter(errand -> !errand.reusesKey && !errand.reusesSeq && !errand.mayLackProof)
                    .forEach(errand -> errand.tries.accept(attempt));
        }

        private List<Write> writes() {
            return batch.stream().map(errand -> errand.write).toList();
        }

        private void onArrival() {
            arrivedNanos = world.nanos();
            batch.stream().filter(errand -> errand.snapshot == 0).forEach(e -> e.arrivals.add(arrivedNanos));
        }

        private void requeue(Errand errand) {
            if (errand.lacksKey()) {
                if (errand.open && lostNode != null) {
                    phones.get(errand.write.getId()).openMarks++;
                    begin(errand.write); // To the oracle, its retry is a write of its own.
                }
                close(errand);
            } else if (errand.open && !errand.queued) {
                errand.queued = true;
                if (errand.restsUntilNanos > world.nanos()) {
                    world.after(errand.restsUntilNanos - world.nanos(), () -> queue.add(errand));
                } else {
                    (habit == Habit.NEVER_RETRIES ? shelved : queue).add(errand);
                }
            }
        }

        private void onReply(Gateway gateway, WriteReply reply) {
            if (replied || reply.getOutcomesCount() != batch.size()) {
                throw new Violation(Promise.CONTRACT, "a second or ill-sized reply: " + reply);
            }
            replied = true;
            awaited.remove(gateway);
            for (int i = 0; i < batch.size(); i++) {
                Outcome outcome = reply.getOutcomes(i);
                if (outcome != Outcome.REFUSED && outcome != Outcome.UNKNOWN) {
                    gateway.served("an outcome to a write", arrivedNanos);
                }
                batch.get(i).lastChances.add(lastChance(reply, i));
                if (outcome == Outcome.UNKNOWN) {
                    batch.get(i).unknownUntil = Math.max(batch.get(i).unknownUntil, reply.getUntil());
                }
                take(i, outcome, reply.getSnapshots(i));
            }
        }

        private static long lastChance(WriteReply reply, int index) {
            return switch (reply.getOutcomes(index)) {
                case UNKNOWN -> reply.getUntil();
                case APPLIED, CONFLICT, SUPERSEDED -> reply.getSnapshots(index);
                default -> 0;
            };
        }

        private void onResults(WriteResults results) {
            libraryCalls--;
            long calledNanos = arrivedNanos;
            arrivedNanos = world.nanos();
            for (Errand errand : batch) {
                if (errand.arrivals.remove(Long.valueOf(calledNanos))) {
                    errand.arrivals.add(arrivedNanos);
                }
            }
            for (int i = 0; i < batch.size(); i++) {
                if (results.wasUnknown(i)) {
                    batch.get(i).arrivals.add(arrivedNanos);
                    batch.get(i).hiddenAttempts = true;
                }
            }
            for (int i = 0; i < batch.size(); i++) {
                take(i, results.outcome(i), results.snapshot(i));
            }
        }

        private void take(int index, Outcome outcome, long snapshot) {
            Errand errand = batch.get(index);
            switch (outcome) {
                case REFUSED -> onRefused(errand);
                case UNKNOWN -> requeue(errand);
                default -> onOutcome(errand, outcome, snapshot, settledBefore[index]);
            }
        }

        /** Some writes that were only ever refused are given up, and must then never show. */
        private void onRefused(Errand errand) {
            // Attempts are told apart by their times, and the one that applied it may have the same.
            if (!errand.appliedByKnownAttempt) {
                errand.arrivals.remove(Long.valueOf(arrivedNanos));
            }
            if (--errand.unrefusedAttempts == 0
                    && !errand.queued
                    && givesUp
                    && lostNode == null
                    && random.nextBoolean()) {
                close(errand);
            }
            requeue(errand);
        }

        /** An earlier attempt may have applied the report, and its reply may yet come. */
        private void onSuperseded(Errand errand) {
            // The writes of one request apply in order, so those behind this one do not count.
            List<Errand> behind = batch.subList(batch.lastIndexOf(errand), batch.size());
            if (phones.get(errand.write.getId()).reportsAfter(errand).stream()
                    .noneMatch(later -> later.hiddenAttempts || later.attempts > (behind.contains(later) ? 1 : 0))) {
                throw broken(errand, "is superseded by a report that nobody had sent before it");
            }
            if (errand.snapshot == 0) {
                errand.outcome = Outcome.SUPERSEDED;
                errand.arrivals.remove(Long.valueOf(arrivedNanos));
                close(errand);
            }
        }

        private void onOutcome(Errand errand, Outcome outcome, long snapshot, boolean repeated) {
            history.saw(snapshot);
            Write write = errand.write;
            boolean mark = write.getOp() == Write.Op.MARK;
            if (errand.reusesKey) {
                if (outcome != Outcome.INVALID) {
                    throw broken(errand, "has another mark's key, but got " + outcome);
                }
                close(errand);
                return;
            }
            if (errand.reusesSeq) {
                if (outcome != Outcome.SUPERSEDED && outcome != Outcome.INVALID) {
                    throw broken(errand, "has a report's seq, but got " + outcome);
                }
                close(errand);
                return;
            }
            if (outcome == Outcome.INVALID && errand.mayLackProof) {
                close(errand);
                return;
            }
            if (outcome == Outcome.SUPERSEDED && !mark) {
                errand.supersededAt = Math.min(errand.supersededAt, snapshot);
                onSuperseded(errand);
                return;
            }
            Outcome meaning = outcome == Outcome.DUPLICATE && !mark ? Outcome.APPLIED : outcome;
            if (snapshot == 0 || !(meaning == Outcome.APPLIED || (mark && meaning == Outcome.CONFLICT))) {
                throw broken(errand, "got " + outcome + " at " + snapshot);
            } else if (errand.snapshot != 0 && (errand.snapshot != snapshot || errand.outcome != meaning)) {
                throw broken(errand, "is now " + outcome + " at " + snapshot);
            } else if (outcome == Outcome.APPLIED && !mark) {
                if (repeated || snapshot <= newestBefore) {
                    throw broken(errand, "applied again, or at " + snapshot + ", which had been seen before");
                }
                errand.arrivals.removeIf(arrival -> arrival != arrivedNanos);
                errand.appliedByKnownAttempt = true;
            }
            if (errand.snapshot == 0) {
                onAcknowledged.accept(errand.bornNanos);
            }
            if (meaning == Outcome.APPLIED) {
                history.acknowledged(snapshot);
            }
            errand.outcome = meaning;
            errand.snapshot = snapshot;
            close(errand);
        }
    }
}
