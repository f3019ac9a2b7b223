package io.starling.cluster.rescue;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.wire.LogRemains;
import org.junit.jupiter.api.Test;

class SurveyTest {
    @Test
    void aKeeperThatHasLongBeenAbsentIsAskedToo() {
        var log = LogRemains.newBuilder();
        log.getStateBuilder()
                .getEntryBuilder()
                .getReconfigurationBuilder()
                .getAbsencesBuilder()
                .addAbsencesBuilder()
                .getNodeBuilder()
                .getPeerBuilder()
                .setNode("old");

        assertThat(Survey.namedBy(log.build())).containsExactly("old");
    }
}
