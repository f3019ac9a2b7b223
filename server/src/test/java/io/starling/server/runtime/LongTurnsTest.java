package io.starling.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LongTurnsTest {
    private long collections;
    private final LongTurns turns = new LongTurns(() -> collections, 0);

    @Test
    void onlyATurnWithACollectionInItIsExcused() {
        turnOf10Ms(100, 1);
        assertThat(turns.anySince(0)).isFalse();

        turnOf10Ms(110, 0);
        assertThat(turns.anySince(0)).isTrue();

        collections++;
        turnOf10Ms(300, 0);
        assertThat(turns.anySince(MILLISECONDS.toNanos(200))).isTrue();
    }

    @Test
    void aVeryLongOneIsNotAndCountsForSeconds() {
        turns.beforeTurn(0);
        collections += 2;
        turns.afterTurn(0, MILLISECONDS.toNanos(300));

        assertThat(turns.anySince(MILLISECONDS.toNanos(10_000))).isTrue();
        assertThat(turns.anySince(MILLISECONDS.toNanos(10_300))).isFalse();
    }

    private void turnOf10Ms(long fromMillis, int collectionsInIt) {
        turns.beforeTurn(MILLISECONDS.toNanos(fromMillis));
        collections += collectionsInIt;
        turns.afterTurn(MILLISECONDS.toNanos(fromMillis), MILLISECONDS.toNanos(fromMillis + 10));
    }
}
