package io.starling.cluster.manager.members;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Place;
import io.starling.cluster.state.Span;
import io.starling.cluster.wire.AbsenceList;
import io.starling.cluster.wire.Loss;
import io.starling.cluster.wire.Losses;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AbsencesTest {
    @Test
    void asManyPlacesAreKnownAsThereEverWereAtOnceAndTheListStaysShort() {
        for (int seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            var configuration = new Configuration();
            Map<Span, Integer> most = new EnumMap<>(Span.class);
            int size = random.nextInt(2, 6);
            apply(configuration, Reconfiguration.newBuilder().addJoined(node("anchor", "m", "z")));
            for (int step = 0; step < 200; step++) {
                String name = "n" + random.nextInt(1, size);
                var change = Reconfiguration.newBuilder();
                if (configuration.member(name) != null && random.nextBoolean()) {
                    change.addRemoved(name);
                } else {
                    int machine = random.nextBoolean() ? step : random.nextInt(2);
                    change.addJoined(node(name, "m" + machine, "z" + machine % 3));
                }
                apply(configuration, change);

                Configuration restored = Configuration.of(configuration.whole(), configuration.version());
                for (Span span : Span.values()) {
                    int ever = most.merge(span, span.of(configuration.members().stream()), Math::max);
                    assertThat(restored.places().binds(span))
                            .as("seed %d, step %d, %s", seed, step, span)
                            .isEqualTo(ever >= span.bindsFrom);
                }
                assertThat(restored.absences()).hasSizeLessThan(12);
            }
        }
    }

    @Test
    void aStateOfFormat4AwaitsTheMachinesThatItHadLostLately() {
        Reconfiguration old = Reconfiguration.newBuilder()
                .addJoined(node("n0", "a", ""))
                .addJoined(node("n1", "b", ""))
                .setLosses(Losses.newBuilder()
                        .addLosses(Loss.newBuilder().setNode(node("n1", "b", "")))
                        .addLosses(Loss.newBuilder().setNode(node("n2", "c", ""))))
                .build();

        assertThat(Configuration.of(old, 1).places().awaited(Place.MACHINE))
                .extracting(NodeRecord::getMachine)
                .containsExactly("c");
    }

    @Test
    void nodesWithoutAZoneAreAwaitedLikeOneUntilTheyReturnInAnother() {
        var configuration = new Configuration();
        apply(
                configuration,
                Reconfiguration.newBuilder()
                        .addJoined(node("n0", "m0", "a"))
                        .addJoined(node("n1", "m1", "b"))
                        .addJoined(node("n2", "m2", "")));

        apply(configuration, Reconfiguration.newBuilder().addRemoved("n2"));
        assertThat(Span.values()).allMatch(configuration.places()::binds);

        apply(configuration, Reconfiguration.newBuilder().addJoined(node("n2", "m2", "a")));
        assertThat(configuration.absences()).isEmpty();
    }

    private static void apply(Configuration configuration, Reconfiguration.Builder change) {
        var absences = AbsenceList.newBuilder()
                .addAllAbsences(Absences.after(configuration, change, List.of(), node -> Optional.empty()));
        configuration.apply(change.setAbsences(absences).build());
    }

    private static NodeRecord node(String name, String machine, String zone) {
        return NodeRecord.newBuilder()
                .setPeer(Peer.newBuilder().setNode(name))
                .setMachine(machine)
                .setZone(zone)
                .setMayVote(true)
                .setMayKeepCopies(true)
                .build();
    }
}
