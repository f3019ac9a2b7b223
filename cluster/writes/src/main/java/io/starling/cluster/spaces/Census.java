package io.starling.cluster.spaces;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.copies.ShardMap;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.SpacePort;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.ShardIds;
import io.starling.cluster.wire.SpaceMessage;
import io.starling.cluster.wire.SpaceNews;
import io.starling.cluster.wire.SpacesAsk;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a gateway's list of spaces and their counts of ids up with the ledger. The cuts drive it. */
final class Census {
    private static final long PERIOD_NANOS = SpacePort.TRUST_NANOS / 6;

    /** While something waits. Each ask goes to the next copies, so a silent one costs this long. */
    private static final long HURRIED_NANOS = PERIOD_NANOS / 20;

    private final Env env;
    private final ShardMap shardMap;
    private final Accounts accounts;

    /** By shard, the snapshot up to which all counts are known. */
    private final long[] counted = new long[Shards.COUNT];

    /** The read barrier that the ledger must reach to confirm the list next. */
    private @Nullable Cut barrier;

    private long heardVersion;
    private long askedNanos;
    private int asks;

    Census(Env env, ShardMap shardMap, Accounts accounts) {
        this.env = env;
        this.shardMap = shardMap;
        this.accounts = accounts;
        askedNanos = env.nanos() - PERIOD_NANOS;
    }

    /** The list and all counts are no older than this snapshot. */
    long reached() {
        return Arrays.stream(counted).min().orElseThrow();
    }

    void onCut(Cut cut, boolean awaited) {
        long now = env.nanos();
        boolean hurries =
                awaited || heardVersion > accounts.version() || accounts.ageNanos(now) > SpacePort.TRUST_NANOS / 2;
        if (cut.getFloor() != 0 && now - askedNanos >= (hurries ? HURRIED_NANOS : PERIOD_NANOS)) {
            barrier = barrier == null ? cut : barrier;
            ask(awaited || heardVersion != 0);
        }
    }

    void hurry() {
        if (env.nanos() - askedNanos >= HURRIED_NANOS) {
            ask(heardVersion != 0);
        }
    }

    void onNews(Address from, SpaceNews news) {
        boolean answers = news.getSnapshot() != 0;
        if (answers && news.getIncarnation() != env.incarnation()) {
            return;
        } else if (answers && news.getVersion() > accounts.version()) {
            accounts.replace(news);
        } else if (news.getVersion() > heardVersion) {
            send(from.node(), SpacesAsk.newBuilder());
        }
        heardVersion = Math.max(heardVersion, news.getVersion());
        if (barrier != null && news.getSnapshot() >= barrier.getFloor()) {
            accounts.confirm(barrier.getAskedNanos());
            barrier = null;
        }
        for (ShardIds shard : news.getShardsList()) {
            count(shard);
            if (answers && shard.getSnapshot() > counted[shard.getShard()]) {
                counted[shard.getShard()] = shard.getSnapshot();
                if (shard.getShard() == 0) {
                    accounts.all().forEach(account -> account.fences = news.getFencesOrDefault(account.number, 0));
                }
            }
        }
    }

    private void count(ShardIds shard) {
        var counts = new Int2IntOpenHashMap();
        for (int i = 0; i < shard.getSpacesCount(); i++) {
            counts.put(shard.getSpaces(i), shard.getIds(i));
        }
        Consumer<Account> update =
                account -> account.ids.onCounted(shard.getShard(), shard.getSnapshot(), counts.get(account.number));
        if (shard.getWhole()) {
            accounts.all().forEach(update);
        } else {
            shard.getSpacesList().forEach(number -> accounts.numbered(number).ifPresent(update));
        }
    }

    /** A cluster that has never had a space only asks one node whether that is still so. */
    private void ask(boolean forCounts) {
        askedNanos = env.nanos();
        int attempt = asks++ & Integer.MAX_VALUE;
        Map<String, SpacesAsk.Builder> byNode = new TreeMap<>();
        for (int shard = 0; shard < (forCounts ? Shards.COUNT : 1); shard++) {
            var known = ShardIds.newBuilder().setShard(shard).setSnapshot(counted[shard]);
            shardMap.reader(shard, attempt)
                    .ifPresent(node -> byNode.computeIfAbsent(node, same -> SpacesAsk.newBuilder())
                            .addShards(known));
        }
        byNode.forEach(this::send);
    }

    private void send(String node, SpacesAsk.Builder ask) {
        accounts.all().stream().filter(Account::isFull).forEach(account -> ask.addFull(account.number));
        ask.setVersion(accounts.version()).setIncarnation(env.incarnation());
        Mail.toLedger(
                env,
                node,
                LedgerMessage.newBuilder().setSpaces(SpaceMessage.newBuilder().setAsk(ask)));
    }
}
