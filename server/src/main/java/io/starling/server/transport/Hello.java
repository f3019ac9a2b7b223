package io.starling.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import io.starling.cluster.env.Address;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Who calls, and which node it means to reach. In place of the slots, its frame has a CRC of the preface and the text. Release
 * 0.8.0 ignores those bytes, and sends zeros.
 */
record Hello(String cluster, Address from, String toNode) {
    private static final Pattern FORM = Pattern.compile("(\\p{Graph}+) (\\p{Graph}+) (\\d{1,5}) (\\p{Graph}+)");

    static Hello parse(Preface preface, Frame frame) {
        String text = Frames.text(frame);
        int checksum = frame.fromSlot() << Short.SIZE | frame.toSlot();
        if (checksum != 0 && checksum != checksum(preface, text)) {
            throw Checksums.damaged();
        }
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new CorruptedFrameException("its greeting is malformed");
        }
        return new Hello(parts.group(1), new Address(parts.group(2), Integer.parseInt(parts.group(3))), parts.group(4));
    }

    ByteBuf encode(Preface preface) {
        return Frames.encode(text()).setInt(Integer.BYTES, checksum(preface, text()));
    }

    private static int checksum(Preface preface, String text) {
        var crc = new CRC32C();
        crc.update(preface.encode().nioBuffer());
        crc.update(text.getBytes(UTF_8));
        return (int) crc.getValue();
    }

    String text() {
        return cluster + " " + from.node() + " " + from.slot() + " " + toNode;
    }
}
