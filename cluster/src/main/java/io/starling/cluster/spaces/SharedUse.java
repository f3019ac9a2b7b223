package io.starling.cluster.spaces;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.Mail;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.GatewayUse;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.SpaceMessage;
import io.starling.cluster.wire.UseOfSpace;
import io.starling.cluster.wire.View;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Tells the other gateways what the spaces use here, and counts what they use there. The cuts drive it. */
final class SharedUse {
    private static final long PERIOD_NANOS = Accounts.TRUST_NANOS / 3;

    /** A change of what counts towards a limit is told this soon. */
    private static final long LIMITED_NANOS = PERIOD_NANOS / 20;

    private final Env env;
    private final Accounts accounts;
    private final SpaceMeters meters;
    private final Map<String, Other> others = new TreeMap<>();
    private long wholeNanos;
    private long toldNanos;

    private static final class Other {
        final Map<Account, Integer> queries = new LinkedHashMap<>();
        long version;
        long heardNanos;

        void forgetQueries() {
            queries.forEach((account, count) -> account.otherQueries.addAndGet(-count));
            queries.clear();
        }
    }

    SharedUse(Env env, Accounts accounts) {
        this.env = env;
        this.accounts = accounts;
        meters = new SpaceMeters(env.meters());
        wholeNanos = env.nanos();
        toldNanos = wholeNanos;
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
        nodes.forEach(node -> others.putIfAbsent(node, new Other()));
    }

    void onCut(Cut cut) {
        long now = env.nanos();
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

    void onUse(String node, GatewayUse use) {
        Other other = others.get(node);
        if (other == null) {
            return;
        }
        other.version = use.getVersion();
        other.heardNanos = env.nanos();
        Map<Account, Integer> queries = new LinkedHashMap<>();
        if (use.getWhole()) {
            other.queries.keySet().forEach(account -> queries.put(account, 0));
        }
        for (UseOfSpace each : use.getSpacesList()) {
            accounts.numbered(each.getNumber()).ifPresent(account -> {
                account.onWritesElsewhere(each.getWrites(), other.heardNanos);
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
            SpaceMessage message = SpaceMessage.newBuilder().setUse(use).build();
            others.keySet()
                    .forEach(node -> Mail.send(
                            env,
                            new Address(node, Address.WRITES),
                            LedgerMessage.newBuilder().setSpaces(message)));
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
