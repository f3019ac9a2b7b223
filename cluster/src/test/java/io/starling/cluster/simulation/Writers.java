package io.starling.cluster.simulation;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Cluster.Gateway;
import io.starling.cluster.simulation.Violation.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Phones that report and services that mark. Each write is retried until it has an outcome, so the outcomes tell when
 * it applied. The exception is a plain report, which a phone's next one may overtake.
 */
final class Writers {
    private static final long TIMEOUT_NANOS = World.millis(700);
    private static final long KEY_MICROS = 10_000_000;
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

        /** For each attempt that may have applied it, when it reached a gateway. */
        final List<Long> arrivals = new ArrayList<>();

        int attempts;
        int unrefusedAttempts;

        /** The newest snapshot that any client had seen when the write was made. */
        long bornAfter;

        Errand(Write write) {
            this.write = write;
        }
    }

    private static final class Phone {
        final List<Errand> reports = new ArrayList<>();
        long epoch;
        long seq;
        int openMarks;

        /** Tags, expiry and removals outlast a report or end it, so the oracle must learn when they applied. */
        boolean mayReport() {
            List<Write> open = reports.stream()
                    .filter(errand -> errand.open)
                    .map(errand -> errand.write)
                    .toList();
            return open.size() < MAX_OPEN_REPORTS
                    && open.stream()
                            .allMatch(write ->
                                    write.getOp() == Write.Op.UPDATE && !write.hasTags() && !write.hasTtlSeconds());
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
    private int open;

    Writers(Cluster cluster, Inputs inputs, History history) {
        this.world = cluster.world;
        this.cluster = cluster;
        this.inputs = inputs;
        this.history = history;
        this.random = world.random().split();
        inputs.ids.forEach(id -> phones.put(id, new Phone()));
    }

    /** Sends a few new writes. Racing claims go through different gateways, and so do some pairs of reports. */
    void write() {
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
            } else if (kind == 3 && !phone.reports.isEmpty()) {
                Errand old = phone.reports.get(random.nextInt(phone.reports.size()));
                if (old.snapshot != 0) {
                    queue.add(old);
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
        phone.reports.add(begin(inputs.report(id, phone.epoch, ++phone.seq, history.newestSnapshot())));
    }

    private void mark(Phone phone, String id, boolean claim) {
        phone.openMarks++;
        begin(inputs.mark(id, claim));
    }

    /** Sends another mark with the key of this write, if that is a recent mark. */
    private void reuseKey(Errand used) {
        if (used.write.hasMark() && used.snapshot > Math.max(0, history.newestSnapshot() - KEY_MICROS)) {
            var other = used.write.toBuilder();
            other.getMarkBuilder().addAdd("rare");
            phones.get(other.getId()).openMarks++;
            begin(other.build()).reusesKey = true;
        }
    }

    private Errand begin(Write write) {
        var errand = new Errand(write);
        errand.bornAfter = history.newestSnapshot();
        errands.add(errand);
        queue.add(errand);
        open++;
        return errand;
    }

    /** Sends what waits for an attempt. */
    void retry() {
        if (queue.isEmpty()) {
            return;
        }
        cluster.anyGateway().ifPresent(gateway -> {
            new Attempt(gateway, List.copyOf(queue)).send();
            queue.clear();
        });
    }

    /** Whether every write has its outcome, and every gateway that still runs has replied. */
    boolean done() {
        return open == 0 && awaited.stream().noneMatch(Gateway::alive);
    }

    /** Hands the outcomes to the history, and returns how many writes applied. */
    int finish() {
        int applied = 0;
        for (Errand errand : errands) {
            if (errand.snapshot != 0) {
                if (errand.arrivals.isEmpty()) {
                    throw broken(errand, "was called a duplicate, but no attempt can have applied it");
                }
                long arrivedByNanos = errand.arrivals.get(errand.arrivals.size() - 1);
                history.settled(
                        new Timeline.Event(errand.write, errand.snapshot, errand.outcome == Outcome.APPLIED),
                        arrivedByNanos);
                applied++;
            } else if (errand.outcome == Outcome.SUPERSEDED) {
                if (phones.get(errand.write.getId()).reportsAfter(errand).stream()
                        .allMatch(later -> later.snapshot == 0)) {
                    throw broken(errand, "was overtaken by no report that applied");
                }
                if (!errand.arrivals.isEmpty()) {
                    history.doubted(new Timeline.Doubt(errand.write, errand.bornAfter));
                }
            }
        }
        return applied;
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
        }
    }

    /** One request. */
    private final class Attempt {
        private final Gateway gateway;
        private final List<Errand> batch;
        private final boolean[] settledBefore;
        private long arrivedNanos;
        private long newestBefore;
        private boolean replied;

        Attempt(Gateway gateway, List<Errand> batch) {
            this.gateway = gateway;
            this.batch = batch;
            this.settledBefore = new boolean[batch.size()];
        }

        void send() {
            var request = WriteRequest.newBuilder();
            for (int i = 0; i < batch.size(); i++) {
                Errand errand = batch.get(i);
                request.addWrites(errand.write);
                errand.queued = false;
                errand.attempts++;
                errand.unrefusedAttempts++;
                settledBefore[i] = errand.snapshot != 0;
            }
            awaited.add(gateway);
            gateway.call(() -> {
                arrivedNanos = world.nanos();
                newestBefore = history.newestSnapshot();
                batch.stream().filter(errand -> errand.snapshot == 0).forEach(e -> e.arrivals.add(arrivedNanos));
                gateway.ports.writes().write(request.build(), this::onReply);
            });
            world.after(TIMEOUT_NANOS, () -> {
                if (!replied) {
                    batch.forEach(this::requeue);
                }
            });
        }

        private void requeue(Errand errand) {
            if (errand.open && !errand.queued) {
                errand.queued = true;
                queue.add(errand);
            }
        }

        private void onReply(WriteReply reply) {
            if (replied || reply.getOutcomesCount() != batch.size()) {
                throw new Violation(Promise.CONTRACT, "a second or ill-sized reply: " + reply);
            }
            replied = true;
            awaited.remove(gateway);
            for (int i = 0; i < batch.size(); i++) {
                Errand errand = batch.get(i);
                Outcome outcome = reply.getOutcomes(i);
                if (outcome == Outcome.REFUSED) {
                    onRefused(errand);
                } else if (outcome == Outcome.UNKNOWN) {
                    requeue(errand);
                } else {
                    gateway.served("an outcome to a write", arrivedNanos);
                    onOutcome(errand, outcome, reply.getSnapshots(i), settledBefore[i]);
                }
            }
        }

        /** Some writes that were only ever refused are given up, and must then never show. */
        private void onRefused(Errand errand) {
            errand.arrivals.remove(Long.valueOf(arrivedNanos));
            if (--errand.unrefusedAttempts == 0 && !errand.queued && random.nextBoolean()) {
                close(errand);
            }
            requeue(errand);
        }

        /** An earlier attempt may have applied the report, and its reply may yet come. */
        private void onSuperseded(Errand errand) {
            // The writes of one request apply in order, so those behind this one do not count.
            List<Errand> behind = batch.subList(batch.lastIndexOf(errand), batch.size());
            if (phones.get(errand.write.getId()).reportsAfter(errand).stream()
                    .noneMatch(later -> later.attempts > (behind.contains(later) ? 1 : 0))) {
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
            if (outcome == Outcome.SUPERSEDED && !mark) {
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
            }
            errand.outcome = meaning;
            errand.snapshot = snapshot;
            close(errand);
        }
    }
}
