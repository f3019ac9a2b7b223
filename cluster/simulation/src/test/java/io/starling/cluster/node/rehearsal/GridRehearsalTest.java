package io.starling.cluster.node.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class GridRehearsalTest {
    /** A query has its member only once its grid is filled. */
    @Test
    void eachFillIsFinished() {
        assertThat(GridRehearsal.run()).isEqualTo(12);
    }
}
