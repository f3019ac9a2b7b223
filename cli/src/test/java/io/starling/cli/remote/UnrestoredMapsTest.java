package io.starling.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.MapInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnrestoredMapsTest {
    @Test
    void thoseThatAreMissingLostOrDifferentAreNamed() {
        List<MapInfo> saved = List.of(map("same", "1"), map("missing", "2"), map("lost", "3"), map("other", "4"));
        List<MapInfo> present = List.of(
                map("same", "1"),
                map("lost", "3").toBuilder().setLost(true).build(),
                map("other", "5"),
                map("new", "6"));

        assertThat(UnrestoredMaps.inWords(saved, present, "taxis"))
                .satisfiesExactly(
                        line -> assertThat(line).startsWith("The map missing is missing."),
                        line -> assertThat(line).startsWith("The map lost is missing."),
                        line -> assertThat(line)
                                .startsWith("The map other is another one here, with the hash 5.")
                                .endsWith("hash 4 again: starling maps put other FILE --profile car --space taxis"));
    }

    private static MapInfo map(String name, String hash) {
        return MapInfo.newBuilder()
                .setName(name)
                .setHash(hash)
                .setProfile("car")
                .build();
    }
}
