package io.starling.cluster.debts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.tickets.Herald;
import io.starling.cluster.tickets.TicketBook;
import io.starling.cluster.wire.Debt;
import io.starling.cluster.wire.DebtMessage;
import io.starling.cluster.wire.SpaceWord;
import io.starling.cluster.wire.Word;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Puts a node's word as a leader at level 5 takes it: one debt without a row while any ticket is overdue. */
public final class Debts {
    /** A message may be lost, and a search for a way repeats this often. */
    private static final long RESEND_NANOS = MILLISECONDS.toNanos(250);

    private final Env env;
    private final WayToLeader way;
    private final Consumer<String> sayBehind;

    /** The debts that have ended, and until when the leader is told so. */
    private final Map<Long, Long> withdrawn = new LinkedHashMap<>();

    /** It falls, while those of the sieve rise. */
    private long token;

    private boolean owes;

    /** Whether it has asked for an audit since it last told its word. That gets a moment to find the writes paid. */
    private boolean audits;

    /**
     * @param peers nodes through which to try when the leader does not answer
     * @param sayBehind takes a space that its own limits hold back. A debt would make all spaces stale.
     */
    public Debts(Env env, Supplier<Set<String>> peers, Consumer<String> sayBehind) {
        this.env = env;
        this.sayBehind = sayBehind;
        way = new WayToLeader(env, peers);
        token = env.incarnation();
    }

    /** For how long pongs must wait because of tickets that are no debt yet. */
    public static long doubtNanos(Word word) {
        return word.getSpacesList().stream()
                .filter(space -> !space.getLimited())
                .mapToLong(space -> Math.min(space.getAgeNanos(), TicketBook.GRACE_NANOS + Audit.AUDIT_NANOS))
                .reduce(0, Math::max);
    }

    /** That node leads now, or has been elected again. */
    public void onLeader(String node) {
        way.onLeader(node);
    }

    /** Has the leader ask the copies about these writes. Its receipts name those that they have. */
    public void audit(DebtMessage.Builder question) {
        question.getDebtsBuilderList().forEach(debt -> debt.setLeftNanos(RESEND_NANOS));
        audits = true;
        way.send(question);
        way.review(RESEND_NANOS);
    }

    /** Takes the leader's receipts, and passes on what goes between the leader and a node that cannot reach it. Returns false for that. */
    public boolean onMessage(Address from, DebtMessage message) {
        if (message.getDebtor().isEmpty()
                || message.getDebtor().equals(env.self().node())) {
            way.onAnswer(from);
            message.getPaidList().forEach(withdrawn::remove);
            return true;
        }
        way.passOn(from, message);
        return false;
    }

    /**
     * Call it many times a second while the node has had tickets of late.
     *
     * @param beatsArrive if not, only a debt can tell of a limited space
     */
    public void tell(Word word, boolean beatsArrive) {
        long dueNanos = TicketBook.GRACE_NANOS + (audits && !owes ? Audit.AUDIT_NANOS / 4 : 0);
        audits = false;
        long leftNanos = 0;
        for (SpaceWord space : word.getSpacesList()) {
            if (space.getLimited() && beatsArrive) {
                sayBehind.accept(space.getName());
            } else if (space.getAgeNanos() >= dueNanos) {
                leftNanos = Math.max(leftNanos, space.getLeftNanos());
            }
        }
        if (owes && leftNanos == 0) {
            withdrawn.put(token--, env.nanos() + 4 * RESEND_NANOS);
        }
        owes = leftNanos > 0;
        withdrawn.values().removeIf(untilNanos -> env.nanos() - untilNanos >= 0);
        if (owes || !withdrawn.isEmpty()) {
            var message = DebtMessage.newBuilder().addAllPaid(withdrawn.keySet());
            if (owes) {
                message.addDebts(Debt.newBuilder()
                        .setToken(token)
                        .setLeftNanos(leftNanos)
                        .setLeavesRoom(true));
            }
            way.send(message);
            way.review(RESEND_NANOS);
        }
        if (owes && way.isSearching()) {
            Herald.warnGateways(env);
        }
    }
}
