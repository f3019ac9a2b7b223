package io.starling.cluster.placement;

import java.util.List;

/**
 * Keeps the work of all steps within a tenth of every thread. The steps of one round share a pass over the ledger's
 * tables, and each thread then rests for nine times as long as they took it.
 */
final class Budget {
    static final double THREAD_SHARE = 0.1;

    /** The work that one round gives a thread. Its first step may be larger. */
    private static final double ROUND_SECONDS = 0.05;

    /** How far a hot spot may overdraw the ledger's budget, in time to rest. That is about two maps drawn anew. */
    private static final double OVERDRAFT_SECONDS = 8;

    /** A step must have paid for itself after this long. */
    static final double HORIZON_SECONDS = 30;

    // What the parts of a step take, in seconds of a thread. Each may be off by a factor of two.
    private static final double HOST_PER_REGION = 0.005;
    private static final double HOST_PER_OBJECT = 1e-6;
    private static final double HOST_PER_QUERY = 20e-6;
    private static final double LEDGER_PER_ROUND = 0.01;
    private static final double LEDGER_PER_BOX = 40e-6;
    private static final double LEDGER_PER_SLOT = 20e-9;
    private static final double LEDGER_PER_OBJECT = 250e-9;

    /** The budget of each thread of one host, or of the ledger. */
    static final class Account {
        private long restedNanos;
        private long roundNanos;
        private double owedSeconds;
        private double spentSeconds;

        Account(long nowNanos) {
            restedNanos = nowNanos;
            roundNanos = nowNanos;
        }

        private Account at(long nowNanos) {
            if (roundNanos != nowNanos) {
                roundNanos = nowNanos;
                owedSeconds = Math.max(0, (restedNanos - nowNanos) / 1e9);
                spentSeconds = 0;
            }
            return this;
        }

        private boolean isOpen() {
            return owedSeconds == 0 && spentSeconds < ROUND_SECONDS;
        }

        private void spend(double seconds) {
            spentSeconds += seconds;
            restedNanos = roundNanos + (long) (1e9 * (owedSeconds + spentSeconds / THREAD_SHARE));
        }
    }

    private final Account ledger;
    private int ledgerThreads;
    private double passSeconds;
    private long nowNanos;
    private boolean loaded;

    Budget(long nowNanos) {
        ledger = new Account(nowNanos);
    }

    void begin(int ledgerThreads, double fleet, int boxes, long nowNanos) {
        this.ledgerThreads = Math.max(1, ledgerThreads);
        passSeconds = LEDGER_PER_ROUND + LEDGER_PER_BOX * boxes + LEDGER_PER_SLOT * fleet / this.ledgerThreads;
        this.nowNanos = nowNanos;
        ledger.at(nowNanos);
        loaded = false;
    }

    /** What it takes a host to load a box and to start this part of its queries. */
    static double seconds(Cost cost, double queryPart) {
        return HOST_PER_REGION + HOST_PER_OBJECT * cost.objects + shiftSeconds(cost, queryPart);
    }

    static double shiftSeconds(Cost cost, double queryPart) {
        return HOST_PER_QUERY * queryPart * (cost.queries + cost.guests);
    }

    /** Takes by how much of its time a step would relieve a thread. */
    static boolean paysOff(double gain, double seconds) {
        return gain * HORIZON_SECONDS > seconds;
    }

    boolean allowsLoading() {
        return ledger.isOpen();
    }

    /** Where most hosts are overloaded, no place is a hot spot. */
    boolean allowsHotSpot(List<Worker> workers) {
        long spare = workers.stream()
                .filter(Worker::takes)
                .mapToInt(w -> w.hasTime() ? 1 : -1)
                .sum();
        return ledger.owedSeconds < OVERDRAFT_SECONDS && spare > 0;
    }

    boolean allows(Worker worker) {
        return worker.hasTime() && worker.account.at(nowNanos).isOpen();
    }

    void chargeLoading(Worker worker, Cost cost, double queryPart) {
        loaded = true;
        ledger.spend(LEDGER_PER_OBJECT * cost.objects / ledgerThreads);
        worker.account.at(nowNanos).spend(seconds(cost, queryPart) / worker.host.threads());
    }

    /** Charges once for the pass over the tables and for the new views, which the round's steps share. */
    void end() {
        if (loaded) {
            ledger.spend(passSeconds);
        }
    }

    void chargeShift(Worker worker, Cost cost, double queryPart) {
        worker.account.at(nowNanos).spend((HOST_PER_REGION + shiftSeconds(cost, queryPart)) / worker.host.threads());
    }
}
