package io.starling.cluster.feed;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.Bytes;
import io.starling.api.rows.RunReader;
import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedMessage;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FeedPublisherTest {
    /** Code that runs for the first time is slow, and the hosts of a lost node turn a few milliseconds apart. */
    @Test
    void aHostThatTurnsDoesNotWaitOutTheRestAfterASlowStep() {
        var world = new World(1);
        List<String> fed = new ArrayList<>();
        world.node("ledger").boot().spawn(Address.LEDGER, env -> (from, message) -> {});
        var publisher = new FeedPublisher(new ForwardingEnv(world.node("ledger").env(Address.LEDGER)) {
            @Override
            public long nanos() {
                return super.nanos() + millis(50) * fed.size();
            }

            @Override
            public void send(Address to, Envelope message, Traffic traffic) {
                fed.add(to.node());
            }
        });
        var shards = new FakeShards(new SplittableRandom(1));
        shards.attach(publisher, 1);
        shards.cut(2, 10);

        for (String host : List.of("first", "second")) {
            FeedMessage.Builder message = FeedMessage.newBuilder().setSession(1);
            message.getSubscribeBuilder()
                    .setNumber(1)
                    .setGrantedBytes(1 << 20)
                    .addSinceBuilder()
                    .setShards(1)
                    .setSnapshot(1);
            publisher.onMessage(new Address(host, Address.FIRST_HOST), message.build());
            world.runFor(millis(10));
        }

        assertThat(fed).containsExactly("first", "second");
    }

    @Test
    void aFewRowsMakeTheSamePiecesOnAnyNumberOfThreads() {
        assertThat(piecesRoutedOn(4, 200)).hasSize(2 * 6).isEqualTo(piecesRoutedOn(1, 200));
    }

    @Test
    void manyRowsAreEncodedOnSeveralThreadsAndEachArrivesOnce() {
        List<List<String>> pieces = piecesRoutedOn(4, 2000);

        assertThat(pieces).hasSizeGreaterThan(2 * 6);
        assertThat(pieces.stream().flatMap(List::stream).sorted())
                .isEqualTo(piecesRoutedOn(1, 2000).stream()
                        .flatMap(List::stream)
                        .sorted()
                        .toList());
    }

    /** Those of two regions and six snapshots, which are sent two at a time. */
    private static List<List<String>> piecesRoutedOn(int threads, int changes) {
        var world = new World(1);
        List<List<String>> pieces = new ArrayList<>();
        world.node("ledger").boot().spawn(Address.LEDGER, env -> (from, message) -> {});
        var publisher = new FeedPublisher(new ForwardingEnv(world.node("ledger").env(Address.LEDGER)) {
            @Override
            public int cores() {
                return threads;
            }

            @Override
            public int threadsFor(long workNanos) {
                return changes > 1000 ? threads : 1;
            }

            @Override
            public void send(Address to, Envelope message, Traffic traffic) {
                Changes.read(Bytes.of(message.getFeed().getData().getChanges()), (region, snapshot, moves, rows) -> {
                    var piece = new Piece();
                    piece.fill(rows);
                    piece.moves = moves;
                    piece.snapshot = snapshot;
                    pieces.add(describe(piece));
                });
            }
        });
        var shards = new FakeShards(new SplittableRandom(1));
        shards.attach(publisher, 1);
        FeedMessage.Builder message = FeedMessage.newBuilder().setSession(1);
        var wanted = message.getSubscribeBuilder().setNumber(1).setGrantedBytes(1 << 20);
        wanted.addSinceBuilder().setShards(Masks.ALL).setSnapshot(1);
        wanted.addRegionsBuilder().setId(1).setBounds(Boxes.toWire(Boxes.below(Box.GLOBE, true, 5)));
        wanted.addRegionsBuilder().setId(2).setBounds(Boxes.toWire(Boxes.from(Box.GLOBE, true, 5)));
        publisher.onMessage(new Address("host", Address.FIRST_HOST), message.build());
        world.runFor(millis(10));

        for (int snapshot = 2; snapshot < 8; snapshot++) {
            for (int shard = 0; shard < Shards.COUNT; shard++) {
                publisher.onThread(shard, (shard + snapshot) % threads);
            }
            shards.cut(snapshot, changes, snapshot % 2 == 1);
        }
        return pieces;
    }

    private static List<String> describe(Piece piece) {
        List<String> rows = new ArrayList<>();
        var block = new Rows();
        var object = new ObjectState();
        while (piece.hasRows()) {
            piece.readBlock(new RunReader(Rows.BLOCK_ROWS, Integer.MAX_VALUE), block.sheet);
            block.findColumns();
            for (int row = 0; row < block.sheet.rows(); row++) {
                block.readReport(row, piece.snapshot, object);
                piece.readNames(block.sheet, row, object);
                rows.add("%d at %d since %d: %s %s"
                        .formatted(
                                object.key,
                                object.lonE7,
                                object.reported,
                                new String(object.idBytes, object.idOffset, object.idLength, StandardCharsets.UTF_8),
                                object.labels == null ? null : object.labels.toStringUtf8()));
            }
        }
        return rows.stream().sorted().toList();
    }
}
