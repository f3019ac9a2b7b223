package io.starling.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.TextFormat;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteRulesTest {
    /** The quick reader looks ahead, so what lies behind a write must not matter, nor the order of its fields. */
    @Test
    void aWriteReadsAlikeWhateverFollowsIt() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 20_000; round++) {
            var fields = new ArrayList<>(List.of(
                    Write.newBuilder().setId("c".repeat(random.nextInt(1, 12)) + (random.nextBoolean() ? "é" : "")),
                    Write.newBuilder().setSeq(random.nextLong() >>> random.nextInt(64)),
                    Write.newBuilder().setFixTime(random.nextLong() >> random.nextInt(64)),
                    Write.newBuilder().setLon(random.nextDouble()),
                    Write.newBuilder()
                            .setTags(
                                    Tags.newBuilder().addValues("free").addValues("é".repeat(random.nextInt(1, 64))))));
            Collections.shuffle(fields, new Random(round));
            ByteString whole = ByteString.copyFrom(
                    fields.stream().map(field -> field.build().toByteString()).toList());
            byte[] bytes = Arrays.copyOf(whole.toByteArray(), whole.size() + random.nextInt(10));
            int length = random.nextBoolean() ? whole.size() : random.nextInt(whole.size());
            try {
                Write parsed = Write.parseFrom(whole.substring(0, length));
                WriteFields read = new WriteFields().read(bytes, 0, length);
                assertThat(List.of(
                                read.getId(),
                                read.getSeq(),
                                read.getFixTime(),
                                read.getLon(),
                                read.hasTags() ? read.tags().encodedBytes() : 0))
                        .isEqualTo(List.of(
                                parsed.getId(),
                                parsed.getSeq(),
                                parsed.getFixTime(),
                                parsed.getLon(),
                                parsed.getTags().getSerializedSize()));
            } catch (InvalidProtocolBufferException cutShort) {
                assertThatThrownBy(() -> new WriteFields().read(bytes, 0, length))
                        .isInstanceOf(BadInput.class);
            }
        }
    }

    @Test
    void aSpeedOrHeadingOfMinusOneIsAbsent() throws TextFormat.ParseException {
        var write = WriteFields.of(TextFormat.parse("id:'a' seq:1 lon:-1 lat:2 speed:-1 heading:-1", Write.class));
        WriteRules.check(write);
        assertThat(write.hasSpeed() || write.hasHeading()).isFalse();
        assertThat(write.getLon()).isEqualTo(-1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            seq:1 lon:1 lat:2                                  | id must have 1 to 64 bytes
            id:'a' lon:1 lat:2                                 | seq is missing
            id:'a' seq:1 lon:1                                 | lat is missing
            id:'a' seq:1 lon:nan lat:2                         | lon must be from -180 to 180
            id:'a' seq:1 lon:52 lat:130                        | swapped
            id:'a' seq:9223372036854775808 lon:1 lat:2         | but is 9223372036854775808
            id:'a' seq:1 lon:1 lat:2 speed:-2                  | speed must be
            id:'a' seq:1 lon:1 lat:2 heading:nan               | heading must be
            id:'a' seq:1 lon:1 lat:2 ttl_seconds:0             | ttlSeconds must be above 0
            id:'a' seq:1 lon:1 lat:2 tags{values:''}           | each entry of tags
            id:'a' op:REMOVE seq:1 lon:1                       | lon does not belong to the op remove
            id:'a' op:MARK mark{add:'x'}                       | key is missing
            id:'a' op:MARK mark{add:'x' drop:'x' key:'k'}      | in both add and drop
            id:'a' op:MARK seq:1 mark{key:'k'}                 | seq does not belong to the op mark
            id:'a' op:RESTORE stored{id:'b'}                   | stored.id is 'b'
            id:'a' op:RESTORE stored{seq:1 lat_e7:900000001}   | stored.latE7 must be
            id:'a' seq:1 lon:1 lat:2 fix_time:1799097673       | is that in seconds?
            id:'a' seq:1 lon:1 lat:2 fix_time:-1               | fixTime must be
            id:'a' op:MARK mark{key:'k'} ttl_seconds:-1        | ttlSeconds must be above 0
            id:'a' op:MARK mark{key:'k'} fix_time:1            | fixTime does not belong to the op mark
            id:'a' op:RESTORE stored{mark_expires{key:'x'}}    | not in stored.marks
            op:FORGET forget{gone_seconds:59}                  | must be from 60
            id:'a' op:9                                        | op 9 is not known
            """)
    void namesTheFieldAndTheCause(String text, String error) throws TextFormat.ParseException {
        Write write = TextFormat.parse(text, Write.class);
        assertThatThrownBy(() -> WriteRules.check(write))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining(error);
    }

    @ParameterizedTest
    @CsvSource({
        "0, leave it out",
        "1799097673, seconds",
        "1174377601000, GPS week",
        "1793692800000000, microseconds",
        "1793692800000000000, nanoseconds",
        "1000000000000, not live"
    })
    void aLiveFixTimeFarFromNowNamesItsLikelyCause(long fixTime, String cause) {
        long nowMillis = 1_799_097_673_000L;
        WriteRules.checkLiveFixTime(nowMillis - 86_400_000, nowMillis);

        assertThatThrownBy(() -> WriteRules.checkLiveFixTime(fixTime, nowMillis))
                .hasMessageContaining(cause);
    }
}
