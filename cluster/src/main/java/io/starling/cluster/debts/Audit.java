package io.starling.cluster.debts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.tickets.Sieve;
import io.starling.cluster.wire.Debt;
import io.starling.cluster.wire.DebtMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.Unpaid;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/**
 * The leader's check of the nodes' debts. A debt counts only once a copy has found it unpaid, so a node that wakes from a
 * pause and refuses what has long applied elsewhere makes nothing stale. But once a node has made results stale, they stay
 * so until the audit has caught up with its debts.
 */
public final class Audit {
    /** What the grace leaves of the promised 500 ms. */
    static final long AUDIT_NANOS = MILLISECONDS.toNanos(100);

    private static final long ROUND_NANOS = MILLISECONDS.toNanos(20);

    /** A node sends again what is not taken. */
    private static final int MOST_OPEN = 16_384;

    private static final int MOST_PER_ROUND = 1024;

    /** While nothing gets paid, results are stale anyhow, and the ledger may be overloaded. */
    private static final int LEAST_PER_ROUND = 16;

    /** @param behind the debtor, if the sender has only passed its debts on, and else empty */
    private record Debtor(Address sender, String behind) {
        String node() {
            return behind.isEmpty() ? sender.node() : behind;
        }
    }

    private static final class Open {
        final Debtor debtor;
        final Debt debt;
        final long lapseNanos;

        /** The newest snapshot when it came. That a copy lacked the write before this one says nothing. */
        final long floor;

        boolean unpaid;

        /** Whether it came out of its debtor's backlog. */
        boolean awaited;

        /** Whether any copy has answered since it was last asked about. */
        boolean answered;

        Open(Debtor debtor, Debt debt, long floor, long nowNanos) {
            this.floor = floor;
            this.debtor = debtor;
            this.debt = debt;
            lapseNanos = nowNanos + debt.getLeftNanos();
        }
    }

    private final Env env;
    private final ClusterState state;
    private final IntSupplier growthLimit;
    private final Runnable onStale;
    private final Timer timer;
    private final Timer gathering;
    private final List<Open> unasked = new ArrayList<>();

    /** By token, in the order in which they were last asked about. */
    private final Map<Long, Open> open = new LinkedHashMap<>();

    /** The newest tokens that were found paid. Over a slow way, repeats of them keep coming. */
    private final LongLinkedOpenHashSet settled = new LongLinkedOpenHashSet();

    /** When each node last had an unpaid debt. */
    private final Map<String, Long> debtors = new TreeMap<>();

    /** Until when each node has debts that are due, but that it has not sent yet. */
    private final Map<String, Long> backlogs = new TreeMap<>();

    private long staleUntilNanos;
    private int perRound = LEAST_PER_ROUND;

    /** {@code onStale} runs when results turn stale. */
    public Audit(Env env, ClusterState state, IntSupplier growthLimit, Runnable onStale) {
        this.env = env;
        staleUntilNanos = env.nanos();
        this.state = state;
        this.growthLimit = growthLimit;
        this.onStale = onStale;
        timer = new Timer(env, this::round);
        gathering = new Timer(env, this::askAboutNewOnes);
    }

    public void stop() {
        timer.cancel();
        gathering.cancel();
    }

    /** The nodes whose debts make results stale. */
    public List<String> debtors() {
        return List.copyOf(debtors.keySet());
    }

    public boolean isAnyUnpaid() {
        return !debtors.isEmpty();
    }

    public void onMessage(Address from, DebtMessage message) {
        var debtor = new Debtor(from, message.getDebtor());
        take(debtor, message.getDebtsList());
        if (message.getBacklogNanos() > 0) {
            backlogs.put(debtor.node(), env.nanos() + message.getBacklogNanos());
        } else if (message.hasBacklogNanos()) {
            backlogs.remove(debtor.node());
        }
        if (from.slot() == Address.WRITES) {
            send(from, DebtMessage.newBuilder().setDebtor(message.getDebtor())); // It shows that this way works.
        }
        settle(message.getPaidList());
        for (Unpaid unpaid : message.getUnpaidList()) {
            Open found = open.get(unpaid.getToken());
            if (found != null) {
                found.answered = true;
                if (unpaid.getSnapshot() >= found.floor) {
                    onUnpaid(found);
                }
            }
        }
    }

    private void take(Debtor debtor, List<Debt> debts) {
        for (Debt debt : debts) {
            if (open.size() < MOST_OPEN && !open.containsKey(debt.getToken())) {
                var added = new Open(debtor, debt, state.snapshot(), env.nanos());
                // It may wait for a rest to end. Or it has waited behind paid debts, and then unpaid ones may follow.
                if (rests()
                        || (debt.getBelated()
                                && !settled.contains(debt.getToken())
                                && debtors.containsKey(debtor.node()))) {
                    onUnpaid(added);
                }
                added.awaited = backlogs.containsKey(debtor.node());
                open.put(debt.getToken(), added);
                if (debt.getRow().isEmpty()) {
                    onUnpaid(added);
                    restFor(added);
                } else {
                    unasked.add(added);
                }
            }
        }
        gathering.setBy(env.nanos()); // After the messages that have come with this one.
        keepGoing();
    }

    private void restFor(Open debt) {
        if (debt.debt.getRow().isEmpty() && !debt.debt.getLeavesRoom() && debt.lapseNanos - staleUntilNanos > 0) {
            staleUntilNanos = debt.lapseNanos;
        }
    }

    /** No answer matters while results stay stale anyway, and the links may be too full for the cuts already. */
    private boolean rests() {
        return staleUntilNanos - env.nanos() > AUDIT_NANOS;
    }

    private void askAboutNewOnes() {
        if (rests()) {
            return;
        }
        ask(unasked);
        unasked.clear();
    }

    private void settle(List<Long> tokens) {
        Map<Debtor, DebtMessage.Builder> receipts = new LinkedHashMap<>();
        boolean withdrawn = false;
        for (long token : tokens) {
            Open paid = open.remove(token);
            if (paid != null) {
                if (settled.add(token) && settled.size() > MOST_OPEN) {
                    settled.removeFirstLong();
                }
                withdrawn |= paid.debt.getRow().isEmpty();
                receipts.computeIfAbsent(paid.debtor, debtor -> DebtMessage.newBuilder())
                        .addPaid(token);
                perRound = Math.min(MOST_PER_ROUND, perRound + Sieve.ASKS_PER_FIND);
            }
        }
        if (withdrawn) {
            staleUntilNanos = env.nanos();
            open.values().forEach(this::restFor);
        }
        receipts.forEach((debtor, receipt) -> send(debtor.sender, receipt.setDebtor(debtor.behind)));
        acquit();
    }

    /** A node hands its next debts over only when earlier ones are gone. Results must not turn fresh in between. */
    private void acquit() {
        debtors.entrySet()
                .removeIf(debtor -> env.nanos() - debtor.getValue() >= AUDIT_NANOS && !hasBacklog(debtor.getKey()));
    }

    private boolean hasBacklog(String node) {
        return backlogs.containsKey(node)
                || open.values().stream()
                        .anyMatch(debt -> debt.awaited && debt.debtor.node().equals(node));
    }

    private void onUnpaid(Open debt) {
        debt.unpaid = true;
        if (debtors.isEmpty()) {
            onStale.run();
        }
        debtors.put(debt.debtor.node(), env.nanos());
    }

    private void round() {
        long now = env.nanos();
        open.values().stream()
                .filter(debt -> debt.unpaid)
                .map(debt -> debt.debtor.node())
                .distinct()
                .forEach(node -> debtors.put(node, now));
        backlogs.values().removeIf(nanos -> now - nanos >= 0);
        acquit();
        open.values().removeIf(debt -> now - debt.lapseNanos >= 0);
        unasked.removeIf(debt -> now - debt.lapseNanos >= 0);
        askAboutNewOnes();
        List<Open> inTurn = rests() ? List.of() : nextInTurn();
        for (Open debt : inTurn) {
            open.remove(debt.debt.getToken());
            open.put(debt.debt.getToken(), debt);
        }
        ask(inTurn);
        perRound = LEAST_PER_ROUND;
        keepGoing();
    }

    /** A question that no copy has answered is most likely still on its way, so only a few of those go again. */
    private List<Open> nextInTurn() {
        List<Open> inTurn = new ArrayList<>();
        for (Open debt : open.values()) {
            if (inTurn.size() < (debt.answered ? perRound : LEAST_PER_ROUND)) {
                inTurn.add(debt);
            }
        }
        return inTurn;
    }

    /** Asks all copies of each debt's shard, so that a lost one costs no time. */
    private void ask(List<Open> debts) {
        List<Shard> shards = state.configuration().shards();
        Map<Address, DebtMessage.Builder> questions = new LinkedHashMap<>();
        for (Open each : debts) {
            each.answered = false;
            if (!each.debt.getRow().isEmpty() && each.debt.getShard() < shards.size()) {
                for (String node : shards.get(each.debt.getShard()).getReplicasList()) {
                    questions
                            .computeIfAbsent(
                                    new Address(node, Address.LEDGER),
                                    copy -> DebtMessage.newBuilder().setGrowthLimit(growthLimit.getAsInt()))
                            .addDebts(each.debt);
                }
            }
        }
        questions.forEach(this::send);
    }

    private void keepGoing() {
        if (!open.isEmpty() || isAnyUnpaid()) {
            timer.setBy(env.nanos() + ROUND_NANOS);
        }
    }

    private void send(Address to, DebtMessage.Builder message) {
        env.send(to, Envelope.newBuilder().setDebts(message).build());
    }
}
