package io.starling.cluster.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.starling.cluster.cuts.Lease;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Platform;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.MemberMessage;
import io.starling.cluster.wire.Poll;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Tells a gateway when it can commit no write because of its own links: for some shard it does not reach two copies,
 * though the leader does. It asks the ledger nodes' agents, so a ledger that is merely late does not count.
 */
final class LedgerReach {
    private static final long PING_NANOS = MILLISECONDS.toNanos(150);

    /** Pings are counted, and not time, so that a pause of this node loses nobody. */
    private static final int MOST_UNANSWERED = 4;

    private final Env env;
    private final Platform platform;
    private final Map<String, Keeper> keepers = new TreeMap<>();
    private List<Shard> shards = List.of();
    private String told = "";
    private long polledNanos;

    private static final class Keeper {
        /** When it last answered the leader. */
        long aliveNanos;

        int unanswered;
        long firstUnansweredNanos;

        boolean isAlive(long nowNanos) {
            return nowNanos - aliveNanos < Lease.TERM_NANOS;
        }

        /** One that has died is out of everybody's reach, so it must have run since it fell silent here. */
        boolean isOutOfReach() {
            return unanswered >= MOST_UNANSWERED && aliveNanos - firstUnansweredNanos > PING_NANOS;
        }
    }

    LedgerReach(Env env, Platform platform) {
        this.env = env;
        this.platform = platform;
    }

    void start() {
        env.repeat(PING_NANOS, this::tick);
    }

    void onView(View view) {
        shards = view.getShardsList();
    }

    void onPoll(Poll poll) {
        polledNanos = env.nanos();
        keepers.keySet().retainAll(poll.getKeeperAgesMap().keySet());
        poll.getKeeperAgesMap()
                .forEach((node, ageNanos) ->
                        keepers.computeIfAbsent(node, unused -> new Keeper()).aliveNanos = env.nanos() - ageNanos);
    }

    void onPing(Address from) {
        send(from.node(), MemberMessage.newBuilder().setPong(true));
    }

    void onPong(String from) {
        Keeper keeper = keepers.get(from);
        if (keeper != null) {
            keeper.unanswered = 0;
        }
    }

    private void tick() {
        long now = env.nanos();
        if (now - polledNanos > Lease.TERM_NANOS) {
            // Polls may be lost while the cuts get through, and then nothing excuses a keeper's silence.
            keepers.values().forEach(keeper -> keeper.aliveNanos = now);
        }
        String verdict = verdict(now);
        if (!verdict.equals(told)) {
            told = verdict;
            env.send(
                    new Address(env.self().node(), Address.WRITES),
                    Envelope.newBuilder()
                            .setReport(Report.newBuilder().setCutOff(verdict))
                            .build());
        }
        keepers.forEach((node, keeper) -> {
            if (keeper.unanswered == 0) {
                keeper.firstUnansweredNanos = now;
            }
            keeper.unanswered = Math.min(keeper.unanswered + 1, MOST_UNANSWERED);
            send(node, MemberMessage.newBuilder().setPing(true));
        });
    }

    /**
     * Where some connection has failed, the link may lose only large packets. If so, a padded message makes its own
     * connection fail too, so the padding stays until the link is mended, even if no more batches are sent.
     */
    private void send(String node, MemberMessage.Builder message) {
        if (platform.unreachable().contains(node)) {
            message.setPadding(ByteString.copyFrom(new byte[platform.packetBytes()]));
        }
        env.send(
                new Address(node, Address.AGENT),
                Envelope.newBuilder().setMember(message).build());
    }

    private String verdict(long nowNanos) {
        if (keepers.values().stream().noneMatch(Keeper::isOutOfReach)) {
            return "";
        }
        for (Shard shard : shards) {
            List<String> alive = shard.getReplicasList().stream()
                    .filter(node -> keepers.containsKey(node) && keeper(node).isAlive(nowNanos))
                    .toList();
            List<String> lost =
                    alive.stream().filter(node -> keeper(node).isOutOfReach()).toList();
            if (alive.size() >= 2 && alive.size() - lost.size() < 2) {
                return "The node is cut off from " + String.join(" and ", lost)
                        + ", so it reaches no majority of some shard's copies. Try another node.";
            }
        }
        return "";
    }

    private Keeper keeper(String node) {
        return Objects.requireNonNull(keepers.get(node));
    }
}
