package io.starling.cluster.spaces;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Env;
import io.starling.cluster.wire.FillingTurn;
import io.starling.cluster.wire.IdCounts;
import io.starling.cluster.wire.SpaceMessage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The leader's part in the spaces' limits, since every gateway that serves reaches it. It gives out {@link FillingTurns},
 * and passes {@link SharedUse} on between gateways that do not hear each other.
 */
public final class Broker {
    /** A gateway that has not repeated its request for so long loses its place. */
    static final long SILENCE_NANOS = MILLISECONDS.toNanos(500);

    private final Env env;
    private final SpaceMail mail;

    /** For each space, by token. The first has the turn. */
    private final Map<Integer, Map<Long, Asker>> lines = new HashMap<>();

    private final Map<Integer, IdCounts> counts = new HashMap<>();

    private record Asker(String node, FillingTurn turn, long nanos) {}

    public Broker(Env env) {
        this.env = env;
        mail = new SpaceMail(env);
    }

    public void onMessage(String gateway, SpaceMessage message) {
        if (message.hasTurn()) {
            onTurn(new Asker(gateway, message.getTurn(), env.nanos()));
        } else {
            var passed = SpaceMessage.newBuilder().setUse(message.getUse()).setPassedFrom(gateway);
            message.getPassToList().forEach(node -> mail.toGateway(node, passed));
        }
    }

    private void onTurn(Asker asker) {
        Map<Long, Asker> line = lines.computeIfAbsent(asker.turn.getSpace(), space -> new LinkedHashMap<>());
        if (asker.turn.getOver()) {
            counts.put(asker.turn.getSpace(), asker.turn.getCounts());
        }
        line.put(asker.turn.getToken(), asker);
        line.values().removeIf(each -> each.turn.getOver() || asker.nanos - each.nanos > SILENCE_NANOS);
        if (line.isEmpty()) {
            lines.remove(asker.turn.getSpace());
        } else {
            Asker first = line.values().iterator().next();
            IdCounts known = counts.getOrDefault(first.turn.getSpace(), IdCounts.getDefaultInstance());
            mail.toGateway(
                    first.node,
                    SpaceMessage.newBuilder().setTurn(first.turn.toBuilder().setCounts(known)));
        }
    }
}
