package io.starling.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.starling.cluster.env.Address;
import io.starling.cluster.links.Receipt;
import io.starling.cluster.wire.Envelope;
import io.starling.server.runtime.TestNode;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FrameDecoderTest {
    private static final Hello HELLO = new Hello("test", new Address("a:1", 2), "b:1");

    static LongStream seeds() {
        return LongStream.range(0, 10);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void messagesSurviveAnyCuttingOfTheStream(long seed) {
        var random = new Random(seed);
        for (int round = 0; round < 50; round++) {
            List<Envelope> messages = messages(random);
            assertThat(decode(stream(messages), random)).isEqualTo(messages);
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aDamagedStreamFailsOnlyAsCorrupt(long seed) {
        var random = new Random(seed);
        int refused = 0;
        for (int round = 0; round < 300; round++) {
            byte[] bytes = stream(messages(random));
            for (int flips = 1 + random.nextInt(8); flips > 0; flips--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            }
            Throwable failure = catchThrowable(() -> decode(bytes, random));
            if (failure != null && !(failure instanceof CorruptedFrameException)) {
                assertThat(failure)
                        .isInstanceOf(IllegalArgumentException.class)
                        .hasMessage("it sent a broken message")
                        .hasCauseInstanceOf(InvalidProtocolBufferException.class);
            }
            refused += failure == null ? 0 : 1;
        }
        assertThat(refused).isPositive();
    }

    @Test
    void aStrangerCannotAskForALargeFrame() {
        var channel = new EmbeddedChannel(new FrameDecoder(new FramePool(0), true));
        assertThatThrownBy(() -> channel.writeInbound(Unpooled.copyInt(1 << 20, 0)))
                .isInstanceOf(CorruptedFrameException.class)
                .hasMessageContaining("1048576 bytes");
    }

    @Test
    void aDamagedLengthIsFoundWithoutWaitingForSoManyBytes() {
        byte[] bytes = stream(List.of(TestNode.message(1, ByteString.EMPTY), TestNode.message(2, ByteString.EMPTY)));
        bytes[stream(List.of()).length + Frames.CHECK_BYTES + 1] ^= (byte) 0x80;
        assertThatThrownBy(() -> decode(bytes, new Random(0))).isInstanceOf(CorruptedFrameException.class);
    }

    @Test
    void soIsAnyWrongBitOfAReceipt() {
        byte[] sound = ByteBufUtil.getBytes(Frames.encode(new Receipt(1, 0, false), true));
        for (int bit = 0; bit < sound.length * Byte.SIZE; bit++) {
            var channel = new EmbeddedChannel(new FrameDecoder(new FramePool(0), false));
            channel.writeInbound(Frames.welcome(true), Unpooled.wrappedBuffer(sound));
            ByteBuf damaged = Unpooled.copiedBuffer(sound)
                    .setByte(bit / Byte.SIZE, sound[bit / Byte.SIZE] ^ (1 << (bit % Byte.SIZE)));

            assertThatThrownBy(() -> channel.writeInbound(damaged)).isInstanceOf(CorruptedFrameException.class);
        }
    }

    private static List<Envelope> messages(Random random) {
        List<Envelope> messages = new ArrayList<>();
        for (int count = 1 + random.nextInt(20); count > 0; count--) {
            byte[] payload = new byte[random.nextInt(1 << random.nextInt(12))];
            random.nextBytes(payload);
            boolean empty = random.nextInt(5) == 0;
            messages.add(
                    empty
                            ? Envelope.getDefaultInstance()
                            : TestNode.message(random.nextLong(), ByteString.copyFrom(payload)));
        }
        return messages;
    }

    private static byte[] stream(List<Envelope> messages) {
        var out = new ByteArrayOutputStream();
        out.writeBytes(ByteBufUtil.getBytes(Frames.encode(HELLO.text())));
        for (Envelope message : messages) {
            ByteBuf frame = Frames.encode(1, 2, message);
            out.writeBytes(ByteBufUtil.getBytes(frame));
            frame.release();
        }
        return out.toByteArray();
    }

    private static List<Envelope> decode(byte[] stream, Random random) {
        var channel = new EmbeddedChannel(new FrameDecoder(new FramePool(0), true));
        int at = 0;
        while (at < stream.length) {
            int count = Math.min(stream.length - at, 1 + random.nextInt(1 << random.nextInt(12)));
            channel.writeInbound(Unpooled.wrappedBuffer(stream, at, count));
            at += count;
        }
        List<Frame> frames =
                channel.inboundMessages().stream().map(Frame.class::cast).toList();
        frames.stream().limit(1).forEach(frame -> Hello.parse(new Preface(Preface.VERSION, false, 0), frame));
        return frames.stream().skip(1).map(Frame::parse).toList();
    }
}
