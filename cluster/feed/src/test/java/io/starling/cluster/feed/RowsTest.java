package io.starling.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.Bytes;
import io.starling.api.rows.RunReader;
import io.starling.model.ObjectState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowsTest {
    private static final long SNAPSHOT = 1_800_000_000_000_000L;

    private final RowSorter sorter = new RowSorter();
    private final SplittableRandom random = new SplittableRandom(1);
    private final ObjectState object = new ObjectState();

    @ParameterizedTest(name = "{0} rows")
    @ValueSource(ints = {1, 2, 3, 700})
    void everyValueComesBackAsItWas(int rows) {
        for (int round = 0; round < 100; round++) {
            int piece = sorter.addPieces(1);
            List<Object> sent = new ArrayList<>();
            for (int row = 0; row < rows; row++) {
                drawOddReport();
                if (random.nextInt(5) == 0) {
                    sorter.putLeave(piece, object.key);
                    sent.add(object.key);
                    continue;
                } else if (object.labels == null) {
                    sorter.putMove(piece, sorter.addMove(object, SNAPSHOT));
                } else {
                    sorter.putNamed(piece, sorter.addNamed(object, SNAPSHOT, object.idLength > 0));
                }
                sent.add(describe());
            }

            assertThat(read(write(piece)).stream()
                            .map(Object::toString)
                            .sorted()
                            .toList())
                    .isEqualTo(sent.stream().map(Object::toString).sorted().toList());
        }
    }

    @Test
    void aMoveInACityTakesUnderFourteenBytes() {
        int piece = sorter.addPieces(1);
        for (int row = 0; row < 1_000; row++) {
            object.key = random.nextInt(4_000_000);
            object.seq = 500L + random.nextInt(100);
            object.lonE7 = 130_000_000 + random.nextInt(9_000_000);
            object.latE7 = 520_000_000 + random.nextInt(5_400_000);
            object.speedMicros = 10_000 * random.nextInt(3_000);
            object.headingE7 = 10_000_000 * random.nextInt(-180, 180);
            object.reported = SNAPSHOT;
            object.expires = SNAPSHOT + 30_000_000;
            sorter.putMove(piece, sorter.addMove(object, SNAPSHOT));
        }

        assertThat(write(piece).size).isLessThan(14_000);
    }

    private void drawOddReport() {
        object.key = (int) oneOf(0, Integer.MAX_VALUE, random.nextInt(1_000));
        object.epoch = oneOf(0, Long.MAX_VALUE, Long.MIN_VALUE, -1, random.nextLong());
        object.seq = oneOf(0, Long.MAX_VALUE, Long.MIN_VALUE, -1, random.nextLong());
        object.lonE7 = (int) oneOf(-1_800_000_000, 1_800_000_000, 0, random.nextInt(1_000));
        object.latE7 = (int) oneOf(-900_000_000, 900_000_000, 0);
        object.speedMicros = (int) oneOf(ObjectState.NO_SPEED, 0, Integer.MIN_VALUE, random.nextInt());
        object.headingE7 = (int) oneOf(ObjectState.NO_HEADING, 0, 1_800_000_000);
        object.reported = SNAPSHOT + oneOf(0, -1, 30_000_000, -SNAPSHOT);
        object.expires = oneOf(ObjectState.NEVER, ObjectState.NEVER - 1, SNAPSHOT + 1);
        object.labels = random.nextBoolean()
                ? null
                : ByteString.copyFromUtf8("x".repeat((int) oneOf(0, 5, 9_000L + random.nextInt(20))));
        object.idBytes = new byte[object.labels == null ? 0 : (int) oneOf(0, 1, 255)];
        object.idOffset = 0;
        object.idLength = object.idBytes.length;
        random.nextBytes(object.idBytes);
    }

    private long oneOf(long... values) {
        return values[random.nextInt(values.length)];
    }

    private List<Object> describe() {
        return Arrays.asList(
                object.key,
                object.epoch,
                object.seq,
                object.lonE7,
                object.latE7,
                object.speedMicros,
                object.headingE7,
                object.reported,
                object.expires,
                object.labels == null ? -1 : object.labels.size(),
                ByteString.copyFrom(object.idBytes, object.idOffset, object.idLength)
                        .hashCode());
    }

    private Buffer write(int piece) {
        var message = new Buffer();
        sorter.sort();
        Changes.addLegend(sorter, message);
        Changes.addPiece(1, SNAPSHOT, sorter, piece, message);
        sorter.clear();
        return message;
    }

    private List<Object> read(Buffer message) {
        var piece = new Piece();
        Changes.read(new Bytes(message.bytes, 0, message.size), (region, snapshot, moves, rows) -> {
            piece.fill(rows);
            piece.moves = moves;
        });
        List<Object> got = new ArrayList<>();
        var block = new Rows();
        while (piece.hasRows()) {
            piece.readBlock(new RunReader(Rows.BLOCK_ROWS, Integer.MAX_VALUE), block.sheet);
            block.findColumns();
            for (int row = 0; row < block.sheet.rows(); row++) {
                block.readReport(row, SNAPSHOT, object);
                piece.readNames(block.sheet, row, object);
                got.add(block.isLeave(row) ? object.key : describe());
            }
        }
        return got;
    }
}
