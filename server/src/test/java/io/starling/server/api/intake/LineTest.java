package io.starling.server.api.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LineTest {
    private final Line line = new Line();
    private final List<Integer> served = new ArrayList<>();

    private void add(int bytes) {
        line.add(bytes, () -> served.add(bytes));
    }

    @Test
    void aShortReadOvertakesLongOnesThatHaveBegun() {
        for (int i = 0; i < 100; i++) {
            add(16_000);
        }
        line.remove().run();
        add(300);

        line.remove().run();

        assertThat(served).containsExactly(16_000, 300);
    }

    @Test
    void aLongReadIsNotOvertakenForEver() {
        add(16_000);
        for (int i = 0; i < 40; i++) {
            add(1000);
            line.remove().run();
        }

        assertThat(served).contains(16_000);
    }

    @Test
    void aHandshakeYieldsToTheFirstRequestThatFollowsAnother() {
        var starting = new Pace(0);
        starting.setAwaitsHandshake(true);
        var shaken = new Pace(0);
        shaken.setAwaitsHandshake(true);
        shaken.onRead(1800);
        shaken.setAwaitsHandshake(false);

        assertThat(starting.workBytes(200)).isGreaterThan(shaken.workBytes(50_000));
    }
}
