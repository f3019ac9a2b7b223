package io.starling.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OldGenerationTest {
    @Test
    void aMarkingIsDueWhenTheOldObjectsHaveGrownByAThirdOfWhatTheLastOneLeft() {
        var old = new OldGeneration();
        assertThat(LongStream.of(50, 90, 900, 1100, 600, 790, 810, 810).filter(mb -> old.isDue(mb << 20)))
                .containsExactly(900L, 810L);
    }
}
