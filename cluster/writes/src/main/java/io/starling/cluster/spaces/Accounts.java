package io.starling.cluster.spaces;

import io.starling.api.v1.Space;
import io.starling.cluster.port.SpacePort;
import io.starling.cluster.wire.NumberedSpace;
import io.starling.cluster.wire.SpaceNews;
import io.starling.model.SpacePrefix;
import io.starling.model.SpaceRules;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The spaces that a gateway knows. The actor of writes changes it, and any thread may read it. */
public final class Accounts {

    public final Account ofDefault = new Account(
            SpacePrefix.DEFAULT, Space.newBuilder().setName(SpaceRules.DEFAULT).build(), false);

    private volatile Listing listing =
            new Listing(0, 0, Map.of(SpaceRules.DEFAULT, ofDefault), Map.of(SpacePrefix.DEFAULT, ofDefault));
    private volatile OptionalLong confirmedNanos = OptionalLong.empty();

    private record Listing(long version, int lastNumber, Map<String, Account> byName, Map<Integer, Account> byNumber) {}

    public Optional<Account> named(String name) {
        return Optional.ofNullable(listing.byName.get(name));
    }

    public Optional<Account> numbered(int number) {
        return Optional.ofNullable(listing.byNumber.get(number));
    }

    /** Empty if it knows no such space. */
    public String nameOf(int number) {
        Account account = listing.byNumber.get(number);
        return account == null ? "" : account.name();
    }

    /** By name. */
    public Collection<Account> all() {
        return listing.byName.values();
    }

    public boolean isDeleted(int number) {
        Listing now = listing;
        return number <= now.lastNumber && !now.byNumber.containsKey(number);
    }

    /** Whether the space's deletion may have been acknowledged. */
    public boolean mayBeDeleted(int number, long nowNanos) {
        return number != SpacePrefix.DEFAULT && (!isCurrent(nowNanos) || isDeleted(number));
    }

    /** 0 until a space has been put. */
    public long version() {
        return listing.version;
    }

    /** Whether it has every change that has been acknowledged. */
    public boolean isCurrent(long nowNanos) {
        return ageNanos(nowNanos) < SpacePort.TRUST_NANOS;
    }

    long ageNanos(long nowNanos) {
        OptionalLong confirmed = confirmedNanos;
        return confirmed.isPresent() ? nowNanos - confirmed.getAsLong() : Long.MAX_VALUE;
    }

    /** It has all changes from before this time. */
    void confirm(long nanos) {
        confirmedNanos = OptionalLong.of(nanos);
    }

    void replace(SpaceNews news) {
        Listing before = listing;
        Map<String, Account> byName = new TreeMap<>(Map.of(SpaceRules.DEFAULT, ofDefault));
        Map<Integer, Account> byNumber = new HashMap<>(Map.of(SpacePrefix.DEFAULT, ofDefault));
        var listed = new BitSet();
        news.getSpacesList().forEach(each -> listed.set(each.getNumber()));
        int firstDeleted = listed.nextClearBit(SpacePrefix.DEFAULT + 1);
        for (NumberedSpace each : news.getSpacesList()) {
            Account account = numbered(each.getNumber())
                    .orElseGet(() -> new Account(each.getNumber(), each.getSpace(), firstDeleted < each.getNumber()));
            account.change(each.getSpace(), news.getVersion());
            byName.put(account.name(), account);
            byNumber.put(account.number, account);
        }
        listing = new Listing(news.getVersion(), news.getLastNumber(), byName, byNumber);
        before.byName.values().stream()
                .filter(account -> isDeleted(account.number))
                .forEach(Account::delete);
    }
}
