package io.starling.server.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import io.starling.api.v1.Member;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultWriterTest {
    private static final long SNAPSHOT = 1L << 50;
    private static final List<String> LETTERS =
            List.of("a", "7", " ", "/", "\"", "\\", "\n", "\0", "\u001f", "\u007f", "é", "€", "😀");

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void membersAreWrittenAsAGeneratorWould(long seed) throws IOException {
        var random = new Random(seed);
        List<Member> members = Stream.generate(() -> member(random)).limit(2000).toList();
        var written = new ByteArrayOutputStream();
        var expected = new ByteArrayOutputStream();
        try (JsonGenerator json = Json.generator(written);
                JsonGenerator plain = Json.generator(expected)) {
            json.writeStartObject();
            new ResultWriter(json).members("objects", members, SNAPSHOT, true);
            json.writeEndObject();

            plain.writeStartObject();
            plain.writeArrayFieldStart("objects");
            for (Member member : members) {
                writePlainly(member, plain);
            }
            plain.writeEndArray();
            plain.writeEndObject();
        }
        assertThat(written.toString(UTF_8).split("\\{"))
                .isEqualTo(expected.toString(UTF_8).split("\\{"));
    }

    private static Member member(Random random) {
        return Member.newBuilder()
                .setId(text(random))
                .setEpoch(random.nextInt(2))
                .setSeq(random.nextLong() >>> random.nextInt(1, 64))
                .setLonE7(random.nextInt() >> random.nextInt(32))
                .setLatE7(random.nextInt(-90, 91) * (int) Math.pow(10, random.nextInt(8)))
                .setMeters(random.nextLong(200_000_000_000L) / 1e4)
                .setReported(SNAPSHOT - random.nextInt(1 << 30))
                .addAllTags(Stream.generate(() -> text(random))
                        .limit(random.nextInt(4))
                        .toList())
                .addAllMarks(Stream.generate(() -> text(random))
                        .limit(random.nextInt(3))
                        .toList())
                .setSpeedClass(random.nextInt(4))
                .build();
    }

    private static String text(Random random) {
        return random.ints(random.nextInt(1, 6), 0, LETTERS.size())
                .mapToObj(LETTERS::get)
                .collect(Collectors.joining());
    }

    private static void writePlainly(Member member, JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeStringField("id", member.getId());
        if (member.getEpoch() != 0) {
            json.writeNumberField("epoch", member.getEpoch());
        }
        json.writeNumberField("seq", member.getSeq());
        decimal(json, "lon", BigDecimal.valueOf(member.getLonE7(), 7));
        decimal(json, "lat", BigDecimal.valueOf(member.getLatE7(), 7));
        decimal(json, "meters", BigDecimal.valueOf(member.getMeters()));
        new ResultWriter(json).texts("tags", member.getTagsList());
        if (member.getMarksCount() > 0) {
            new ResultWriter(json).texts("marks", member.getMarksList());
        }
        json.writeNumberField("speedClass", member.getSpeedClass());
        json.writeNumberField("ageMs", (SNAPSHOT - member.getReported()) / 1000);
        json.writeEndObject();
    }

    private static void decimal(JsonGenerator json, String name, BigDecimal number) throws IOException {
        BigDecimal shortest = number.stripTrailingZeros();
        json.writeFieldName(name);
        json.writeNumber(shortest.setScale(Math.max(1, shortest.scale())).toPlainString());
    }
}
