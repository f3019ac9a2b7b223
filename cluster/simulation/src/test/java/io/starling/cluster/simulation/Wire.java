package io.starling.cluster.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import io.starling.cluster.env.Address;
import io.starling.cluster.feed.FeedCargo;
import io.starling.cluster.queries.Installs;
import io.starling.cluster.relay.Parcels;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.simulation.Moment.Kind;
import io.starling.cluster.wire.Bundle;
import io.starling.cluster.wire.Commit;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedRows;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.RaftEntry;
import io.starling.cluster.wire.RaftPacket;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.Seat;
import io.starling.cluster.wire.StateEntry;
import io.starling.cluster.wire.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** All that the simulation knows of the messages between nodes, apart from the bugs and loads that it plants. */
final class Wire {
    /** Is told what a message shows. Whatever differs from the last that it was told of the same thing has changed. */
    interface States {
        /** Only a higher version than the thing's last counts. */
        void show(Kind kind, long thing, long version, Object state, List<String> nodes);
    }

    /** Is told what a message carries of the load. */
    interface Scales {
        void add(Cargo cargo, long amount);
    }

    private Wire() {}

    static void observe(Address from, Envelope message, States states) {
        RaftPacket raft = message.getConsensus().getRaft();
        if (raft.getKind() == RaftPacket.Kind.APPEND && raft.getTerm() > 0) {
            states.show(Kind.LEADER, 0, raft.getTerm(), raft.getTerm(), List.of(from.node()));
        }
        for (RaftEntry entry : raft.getEntriesList()) {
            if (entry.hasChange()) {
                List<String> voters = entry.getChange().getRoster().getVotersList().stream()
                        .map(Seat::getNode)
                        .toList();
                states.show(Kind.VOTERS, 0, entry.getIndex(), voters, voters);
            }
        }
        if (message.hasView()) {
            View view = message.getView();
            long version = view.getVersion();
            for (int shard = 0; shard < view.getShardsCount(); shard += 16) {
                states.show(
                        Kind.COPIES,
                        shard,
                        version,
                        view.getShards(shard),
                        view.getShards(shard).getReplicasList());
            }
            for (Region region : view.getRegionsList()) {
                states.show(
                        Kind.REGIONS,
                        region.getId(),
                        version,
                        region,
                        List.of(region.getOwner().getNode()));
            }
            if (view.getGatewaysCount() > 0) {
                List<String> gateways =
                        view.getGatewaysList().stream().map(Peer::getNode).toList();
                states.show(Kind.GATEWAYS, 0, version, view.getGatewaysList(), gateways);
            }
        }
    }

    /** The nodes that the message's entries would remove. */
    static List<String> removedBy(Envelope message) {
        return message.getConsensus().getRaft().getEntriesList().stream()
                .flatMap(entry ->
                        open(StateEntry.parser(), entry.getCommand()).getReconfiguration().getRemovedList().stream())
                .toList();
    }

    static Commit commitOf(RaftEntry entry) {
        return open(StateEntry.parser(), entry.getCommand()).getCommit();
    }

    static void weigh(Envelope message, Scales scales) {
        switch (message.getBodyCase()) {
            case LEDGER -> {
                var ledger = message.getLedger();
                ledger.getBatches().getBatchesList().stream()
                        .flatMap(batch -> batch.getEntriesList().stream())
                        .forEach(rows -> scales.add(Cargo.WRITES, rows.size() + 40L * BatchLegend.rows(rows)));
                scales.add(Cargo.IMAGE, ledger.getImageChunk().getSerializedSize());
            }
            case FEED -> {
                FeedData data = message.getFeed().getData();
                scales.add(Cargo.CHANGES, FeedCargo.rowBytes(data));
                for (FeedRows run : message.getFeed().getContents().getRunsList()) {
                    scales.add(Cargo.CONTENTS, run.getRows().size());
                    scales.add(Cargo.SCANNED_SHARDS, 1L << run.getShard());
                }
            }
            case REGION -> {
                var region = message.getRegion();
                Installs.in(message).forEach(part -> scales.add(Cargo.QUERIES, part.bytes()));
                region.getFrame()
                        .getBatchesList()
                        .forEach(batch ->
                                scales.add(Cargo.RESULTS, batch.getEntries().size()));
            }
            case BUNDLE -> weigh(message.getBundle(), scales);
            default -> {}
        }
    }

    /** A relay only passes on what it gets, so it does none of the work that the cargo makes. */
    static boolean isRelay(Address actor) {
        return actor.slot() == Address.RELAY;
    }

    private static void weigh(Bundle bundle, Scales scales) {
        Parcels.read(bundle.getParcels(), (from, to, envelope) -> {
            scales.add(Cargo.PARCELS, 1);
            weigh(open(Envelope.parser(), envelope), scales);
        });
    }

    private static <T> T open(Parser<T> parser, ByteString bytes) {
        CodedInputStream in = bytes.newCodedInput();
        in.enableAliasing(true);
        try {
            return parser.parseFrom(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
