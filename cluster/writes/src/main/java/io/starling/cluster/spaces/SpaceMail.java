package io.starling.cluster.spaces;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.SpaceMessage;

/** Sends to the gateways, and to the leader's {@link Broker}. */
final class SpaceMail {
    private final Env env;
    private String leader = "";

    SpaceMail(Env env) {
        this.env = env;
    }

    void onLeader(String node) {
        leader = node;
    }

    boolean hasBroker() {
        return !leader.isEmpty();
    }

    void toBroker(SpaceMessage.Builder message) {
        Mail.send(
                env,
                new Address(leader, Address.AGENT),
                LedgerMessage.newBuilder().setSpaces(message));
    }

    void toGateway(String node, SpaceMessage.Builder message) {
        Mail.send(
                env,
                new Address(node, Address.WRITES),
                LedgerMessage.newBuilder().setSpaces(message));
    }
}
