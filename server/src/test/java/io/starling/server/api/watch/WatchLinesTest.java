package io.starling.server.api.watch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.PackedResults;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;
import io.starling.cluster.port.QueryPort.Subscriber;
import io.starling.server.api.exchange.LineOutput;
import io.starling.server.api.guard.Budget;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchLinesTest {
    private static final int QUERIES = 4;
    private static final Pattern MEMBER = Pattern.compile("\"id\":\"([\\w-]+)\",\"seq\":(\\d+)");

    /** By id. A member's sequence number is also its place. */
    private final List<Map<String, Member>> truth = new ArrayList<>();

    private final List<Map<String, Long>> seen = new ArrayList<>();
    private int lastKey;

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4})
    void aReaderEndsEachRoundWithTheTrueResultAndHearsOnlyNews(long seed) throws IOException {
        var random = new Random(seed);
        var lines = new WatchLines(new Budget("", 1 << 30).open());
        var frames = new Frames();
        for (int number = 0; number < QUERIES; number++) {
            lines.expect(new WatchLines.Watched(
                    new HeldResult.Wishes("" + number, null, number < 2, true, true, false, number % 2 == 0)));
            frames.add(
                    PackedResults.pack(WatchFrame.newBuilder()
                                    .addResults(Result.newBuilder().setNumber(number))
                                    .addReceipts(Receipt.newBuilder().setNumber(number)))
                            .toByteString(),
                    Subscriber.NO_DEADLINE);
            truth.add(new HashMap<>());
            seen.add(new HashMap<>());
        }
        boolean[] inPieces = new boolean[QUERIES];
        for (int round = 0; round < 500; round++) {
            for (int count = round == 0 ? 0 : random.nextInt(8); count > 0; count--) {
                int number = random.nextInt(QUERIES);
                inPieces[number] = random.nextInt(5) == 0;
                var result = Result.newBuilder().setNumber(number).setMore(inPieces[number]);
                frames.add(
                        PackedResults.pack(WatchFrame.newBuilder()
                                        .addResults(result.setChange(
                                                change(truth.get(number), random, seed == 1 ? 200 : 6)))
                                        .setProgress(Progress.getDefaultInstance()))
                                .toByteString(),
                        Subscriber.NO_DEADLINE);
            }
            var text = new ByteArrayOutputStream();
            var output = new LineOutput((piece, length) -> text.write(piece, 0, length));
            lines.write(frames, output);
            output.finish();
            frames.clear();
            if (round > 0) {
                text.toString(UTF_8)
                        .lines()
                        .filter(line -> line.startsWith("{\"query"))
                        .forEach(this::read);
            }
            for (int number = 0; number < QUERIES; number++) {
                Map<String, Long> expected = new HashMap<>();
                truth.get(number).forEach((id, member) -> expected.put(id, member.getSeq()));
                assertThat(inPieces[number] || seen.get(number).equals(expected))
                        .isTrue();
            }
        }
    }

    @Test
    void framesThatHaveBeenWrittenAreLetGo() throws IOException {
        var lines = new WatchLines(new Budget("", 1 << 30).open());
        lines.expect(new WatchLines.Watched(new HeldResult.Wishes("city", null, false, true, true, false, true)));
        var frames = new Frames();
        frames.add(
                PackedResults.pack(WatchFrame.newBuilder()
                                .addResults(Result.newBuilder().setChange(change(new HashMap<>(), new Random(1), 5000)))
                                .addReceipts(Receipt.getDefaultInstance()))
                        .toByteString(),
                Subscriber.NO_DEADLINE);
        var array = new WeakReference<>(frames.open(0).bytes());

        lines.write(frames, new LineOutput((piece, length) -> {}));
        frames.clear();
        System.gc();

        assertThat(array.refersTo(null)).isTrue();
        assertThat(lines.heldBytes()).isPositive();
    }

    private Change change(Map<String, Member> members, Random random, int ids) {
        var change = Change.newBuilder().setReset(random.nextInt(6) == 0);
        for (int i = 0; i < ids; i++) {
            String id = "a-long-name-" + i;
            Member before = members.get(id);
            int draw = random.nextInt(8);
            int place = draw == 1 || before == null ? random.nextInt(2) : (int) before.getSeq();
            var member = Member.newBuilder().setSeq(place).setLonE7(place);
            if (before != null && draw == 0) {
                members.remove(id);
                change.addAllLeft(change.getReset() ? List.of() : List.of(before.getKey()));
            } else if (before == null ? draw == 0 : change.getReset()) {
                members.put(id, member.setKey(++lastKey).setId(id).build());
                change.addEntered(member);
            } else if (before != null && draw == 1) {
                members.put(id, member.setKey(before.getKey()).build());
                change.addMoved(member);
            }
        }
        return change.build();
    }

    private void read(String line) {
        Map<String, Long> members = seen.get(line.charAt("{\"query\":\"".length()) - '0');
        Map<String, Long> before = Map.copyOf(members);
        String[] parts = line.split("\"(objects|entered|moved|left)\":", -1);
        if (parts.length == 2) {
            members.clear();
        }
        MEMBER.matcher(parts[1])
                .results()
                .forEach(entered -> assertThat(members.put(entered.group(1), Long.valueOf(entered.group(2))))
                        .isNull());
        if (parts.length > 2) {
            MEMBER.matcher(parts[2])
                    .results()
                    .forEach(moved -> assertThat(members.put(moved.group(1), Long.valueOf(moved.group(2))))
                            .isEqualTo(1 - Long.parseLong(moved.group(2))));
            Pattern.compile("[\\w-]+")
                    .matcher(parts[3])
                    .results()
                    .forEach(left -> assertThat(members.remove(left.group())).isNotNull());
        }
        assertThat(members).as(line).isNotEqualTo(before);
    }
}
