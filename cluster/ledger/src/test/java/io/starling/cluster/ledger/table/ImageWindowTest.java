package io.starling.cluster.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Write;
import io.starling.cluster.wire.ImagePart;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ImageWindowTest {
    private static final int IDS = 80 * Pages.PAGE_SLOTS;

    private final SplittableRandom random = new SplittableRandom(1);
    private final TestTable live = new TestTable();
    private long seq;

    @Test
    void anotherThreadEncodesTheTableAsItWasWhileAllOfItChanges() {
        change(IntStream.range(0, IDS));
        change(random.ints(IDS, 0, IDS));
        List<ImagePart> expected = TableImage.partsOf(live.table);
        List<ImagePart> parts = new ArrayList<>();

        try (var window = new ImageWindow(live.table)) {
            while (!window.isDone()) {
                window.fill();
                change(random.ints(2000, 0, IDS + 100));
                var slice = CompletableFuture.runAsync(() -> {
                    for (int part = 0; part < 20 && window.hasNext(); part++) {
                        parts.add(window.next());
                    }
                });
                change(random.ints(2000, 0, IDS + 100));
                slice.join();
            }
        }

        assertThat(parts.equals(expected)).isTrue();
    }

    private void change(IntStream ids) {
        live.snapshot += 1000;
        live.apply(ids.mapToObj(this::write).toList());
    }

    private Write write(int id) {
        String rest = switch (random.nextInt(4)) {
            case 0 -> "op: REMOVE seq: %d";
            case 1 -> "op: MARK mark { key: 'k%d' add: 'taken' set_fields { key: 'fare' value: %<d } }";
            case 2 -> "seq: %d lon: 1 lat: 2 tags { values: 't%<d' }";
            default -> "seq: %d lon: 3 lat: 4 fields { values { key: 'charge' value: %<d } }";
        };
        return TestTable.parse("id: 'car-" + id + "' " + rest.formatted(++seq));
    }
}
