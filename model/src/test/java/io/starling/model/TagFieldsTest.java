package io.starling.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Tags;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TagFieldsTest {
    private static final List<String> TAGS =
            List.of("a", "a\0", "ab", "b", "free", "freezers", "fleet:1017", "fleet:1018", "fleet:2", "~", "é", "Z");

    @Test
    void tagsComeSortedAndOnceHoweverAlikeTheyBegin() {
        var random = new SplittableRandom(1);
        var fields = new TagFields();
        for (int trial = 0; trial < 2000; trial++) {
            List<String> given = random.ints(random.nextInt(6), 0, TAGS.size())
                    .mapToObj(TAGS::get)
                    .toList();
            Tags tags = Tags.newBuilder().addAllValues(given).build();
            byte[] bytes = Arrays.copyOf(tags.toByteArray(), tags.getSerializedSize() + random.nextInt(16));

            fields.read(bytes, 0, tags.getSerializedSize());

            Tags sorted = Tags.newBuilder().addAllValues(new TreeSet<>(given)).build();
            assertThat(IntStream.range(0, fields.count())
                            .mapToObj(tag ->
                                    new String(bytes, fields.start(tag), fields.end(tag) - fields.start(tag), UTF_8)))
                    .containsExactlyElementsOf(sorted.getValuesList());
            assertThat(fields.encodedBytes()).isEqualTo(sorted.getSerializedSize());
        }
    }
}
