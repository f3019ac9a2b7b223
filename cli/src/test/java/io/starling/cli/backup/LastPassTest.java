package io.starling.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Forget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LastPassTest {
    @Test
    void itComesToEachPartOnceAndGivesAStepOnlyAFew() {
        List<List<Forget>> steps = new ArrayList<>();

        LastPass.run(parts -> {
            steps.add(parts);
            return parts.stream()
                    .filter(part -> part.getPart() < (part.getShard() == 9 ? 3 : 1))
                    .map(Forget::getShard)
                    .toList();
        });

        assertThat(steps.stream().flatMap(List::stream)).doesNotHaveDuplicates().hasSize(2 * 64 + 2);
        assertThat(steps).allSatisfy(step -> assertThat(step).hasSizeBetween(1, 4));
    }
}
