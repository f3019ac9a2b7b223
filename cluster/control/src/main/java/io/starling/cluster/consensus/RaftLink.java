package io.starling.cluster.consensus;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.ConsensusMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.RaftPacket;
import io.starling.cluster.wire.Seat;

/** Sends one seat's packets, each with the present term. */
record RaftLink(Env env, RaftFile file, Seat self) {
    static RaftPacket.Builder packet(RaftPacket.Kind kind) {
        return RaftPacket.newBuilder().setKind(kind);
    }

    /** An answer is a promise, so the term, the vote and the entries reach the disk first. */
    void answer(Seat to, RaftPacket.Builder packet) {
        file.flush();
        ask(to, packet);
    }

    /** A request may leave before the disk has it, so that both ends sync at once. The step must end with a flush. */
    void ask(Seat to, RaftPacket.Builder packet) {
        packet.setGroup(file.identity().getGroup())
                .setFromSeat(self.getId())
                .setToSeat(to.getId())
                .setTerm(file.term());
        env.send(
                new Address(to.getNode(), Address.SEQUENCER),
                Envelope.newBuilder()
                        .setConsensus(ConsensusMessage.newBuilder().setRaft(packet))
                        .build());
    }
}
