package io.starling.cluster.spaces;

import com.google.common.collect.Maps;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.port.SpacePort;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.GatewayUse;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.SpaceMessage;
import io.starling.cluster.wire.UseOfSpace;
import io.starling.cluster.wire.View;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Tells the other gateways what the spaces use here, and counts what they use there. The cuts drive it. */
final class SharedUse {
    private static final long PERIOD_NANOS = SpacePort.TRUST_NANOS / 3;

    /** A change of what counts towards a limit is told this soon. */
    private static final long LIMITED_NANOS = PERIOD_NANOS / 20;

    /** After this silence on a link, both its ends tell each other by way of the {@link Broker}. */
    private static final long UNHEARD_NANOS = 5 * PERIOD_NANOS / 4;

    /** So they do once news that counts towards a limit has had no receipt for this long. */
    private static final long RECEIPT_NANOS = 2 * LIMITED_NANOS;

    /** If more receipts are missing than one in so many, gateways are busy, and the broker could not help. */
    private static final int ONE_IN = 4;

    private final Env env;
    private final SpaceMail mail;
    private final Accounts accounts;
    private final SpaceMeters meters;
    private final Map<String, Other> others = new TreeMap<>();
    private long wholeNanos;
    private long toldNanos;
    private final Timer receipts;

    private static final class Other {
        final Map<Account, Integer> queries = new LinkedHashMap<>();
        long version;
        long heardNanos;
        long directNanos;
        boolean unheard;
        boolean missesUs;
        boolean answers;
        boolean owesReceipt;
        long askedNanos;
        boolean mayMissUs;

        Other(long nowNanos) {
            directNanos = nowNanos;
        }

        void onAsked(long nowNanos) {
            askedNanos = owesReceipt ? askedNanos : nowNanos;
            owesReceipt = answers;
        }

        void forgetQueries() {
            queries.forEach((account, count) -> account.otherQueries.addAndGet(-count));
            queries.clear();
        }
    }

    SharedUse(Env env, Accounts accounts, SpaceMail mail) {
        this.mail = mail;
        this.env = env;
        this.accounts = accounts;
        meters = new SpaceMeters(env.meters());
        wholeNanos = env.nanos();
        toldNanos = wholeNanos;
        receipts = new Timer(env, this::noteMissingReceipts);
    }

    /** Whether every gateway goes by this list of spaces, or a later one. */
    boolean allHave(long version) {
        return accounts.version() >= version && others.values().stream().allMatch(other -> other.version >= version);
    }

    void onView(View view) {
        List<String> nodes = view.getGatewaysList().stream()
                .map(Peer::getNode)
                .filter(node -> !node.equals(env.self().node()))
                .toList();
        others.forEach((node, other) -> {
            if (!nodes.contains(node)) {
                other.forgetQueries();
            }
        });
        others.keySet().retainAll(nodes);
        nodes.forEach(node -> others.putIfAbsent(node, new Other(env.nanos())));
    }

    void onCut(Cut cut) {
        long now = env.nanos();
        if (noteUnheard(now)) {
            tell(account -> true, true);
        }
        if (now - wholeNanos >= PERIOD_NANOS) {
            tell(account -> true, true);
            takeStock(now);
            meters.record(accounts.version() == 0 ? List.of() : accounts.all(), cut, now);
        } else if (accounts.version() != 0 && now - toldNanos >= LIMITED_NANOS) {
            toldNanos = now;
            if (accounts.all().stream().anyMatch(Account::hasUrgentNews)) {
                tellNow();
            }
        }
    }

    void tellNow() {
        tell(Account::hasUrgentNews, false);
    }

    void onMessage(String sender, SpaceMessage message) {
        boolean direct = message.getPassedFrom().isEmpty();
        Other other = others.get(direct ? sender : message.getPassedFrom());
        if (other == null) {
            return;
        } else if (direct) {
            other.directNanos = env.nanos();
            other.unheard = false;
        }
        if (message.getUse().getReceipt()) {
            other.owesReceipt = false;
            other.mayMissUs = false;
            return;
        } else if (direct && message.getUse().getAsksReceipt()) {
            mail.toGateway(
                    sender,
                    SpaceMessage.newBuilder().setUse(GatewayUse.newBuilder().setReceipt(true)));
        }
        other.answers = message.getUse().getAnswers();
        onUse(other, message.getUse());
        boolean missedUs = other.missesUs;
        other.missesUs = message.getUse().getUnheardList().contains(env.self().node());
        if (other.missesUs && !missedUs) {
            tell(account -> true, true);
        }
    }

    /** Returns whether a further gateway has fallen silent. */
    private boolean noteUnheard(long nowNanos) {
        if (accounts.version() == 0 || !mail.hasBroker()) {
            return false;
        }
        boolean any = false;
        for (Other other : others.values()) {
            if (!other.unheard && nowNanos - other.directNanos > UNHEARD_NANOS) {
                other.unheard = true;
                any = true;
            }
        }
        return any;
    }

    private void noteMissingReceipts() {
        List<Other> owing = new ArrayList<>();
        for (Other other : others.values()) {
            if (other.owesReceipt && env.nanos() - other.askedNanos >= RECEIPT_NANOS) {
                owing.add(other);
            } else if (other.owesReceipt) {
                receipts.setBy(other.askedNanos + RECEIPT_NANOS);
            }
        }
        if (owing.size() <= Math.max(1, others.size() / ONE_IN)
                && owing.stream().anyMatch(other -> !other.mayMissUs)) {
            owing.forEach(other -> other.mayMissUs = true);
            tell(account -> true, true);
        }
    }

    private void onUse(Other other, GatewayUse use) {
        other.version = use.getVersion();
        other.heardNanos = env.nanos();
        Map<Account, Integer> queries = new LinkedHashMap<>();
        if (use.getWhole()) {
            other.queries.keySet().forEach(account -> queries.put(account, 0));
        }
        for (UseOfSpace each : use.getSpacesList()) {
            accounts.numbered(each.getNumber()).ifPresent(account -> {
                account.onWritesElsewhere(each.getWrites(), use.getVersion(), other.heardNanos);
                count(account, each);
                queries.put(account, each.getQueries());
            });
        }
        queries.forEach((account, count) -> {
            Integer before = count == 0 ? other.queries.remove(account) : other.queries.put(account, count);
            account.otherQueries.addAndGet(count - (before == null ? 0 : before));
        });
    }

    private void tell(Predicate<Account> which, boolean whole) {
        var use = GatewayUse.newBuilder().setVersion(accounts.version()).setWhole(whole);
        for (Account account : accounts.all()) {
            if (which.test(account)) {
                account.toldQueries = account.ownQueries.get();
                UseOfSpace own = UseOfSpace.newBuilder()
                        .setNumber(account.number)
                        .setWrites(account.untoldWrites.getAndSet(0))
                        .setRefusals(account.untoldRefusals.getAndSet(0))
                        .setQueries(account.toldQueries)
                        .build();
                count(account, own);
                if (!whole || own.getWrites() + own.getRefusals() + own.getQueries() > 0) {
                    use.addSpaces(own);
                }
            }
        }
        if (accounts.version() != 0) {
            send(use);
        }
    }

    /** A link that seems broken gets a message without figures, by which its other end learns when it is back. */
    private void send(GatewayUse.Builder use) {
        use.addAllUnheard(Maps.filterValues(others, other -> other.unheard).keySet());
        boolean asks = !use.getWhole() || others.values().stream().anyMatch(other -> other.mayMissUs);
        use.setAnswers(true).setAsksReceipt(asks);
        if (asks) {
            others.values().forEach(other -> other.onAsked(env.nanos()));
            receipts.setBy(env.nanos() + RECEIPT_NANOS);
        }
        var message = SpaceMessage.newBuilder().setUse(use);
        var probe = SpaceMessage.newBuilder().setUse(use.clearSpaces().clearWhole());
        Set<String> beyond = Maps.filterValues(
                        others, other -> (other.unheard || other.missesUs || other.mayMissUs) && mail.hasBroker())
                .keySet();
        others.keySet().forEach(node -> mail.toGateway(node, beyond.contains(node) ? probe : message));
        if (!beyond.isEmpty()) {
            mail.toBroker(message.addAllPassTo(beyond));
        }
    }

    private static void count(Account account, UseOfSpace use) {
        account.writes += use.getWrites();
        account.refusals += use.getRefusals();
    }

    private void takeStock(long nowNanos) {
        double seconds = (nowNanos - wholeNanos) / 1e9;
        wholeNanos = nowNanos;
        for (Account account : accounts.all()) {
            account.writesPerSecond = Math.round(account.writes / seconds);
            account.refusalsPerSecond = Math.round(account.refusals / seconds);
            account.writes = 0;
            account.refusals = 0;
        }
        // The subscribers of a silent gateway need their places at the others.
        others.values().stream()
                .filter(other -> nowNanos - other.heardNanos > 3 * PERIOD_NANOS / 2)
                .forEach(Other::forgetQueries);
    }
}
