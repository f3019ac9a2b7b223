package io.starling.server.transport;

import io.netty.handler.codec.CorruptedFrameException;
import io.starling.cluster.env.Address;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Who calls, and which node it means to reach. */
record Hello(String cluster, Address from, String toNode) {
    private static final Pattern FORM = Pattern.compile("(\\p{Graph}+) (\\p{Graph}+) (\\d{1,5}) (\\p{Graph}+)");

    static Hello parse(Frame frame) {
        Matcher parts = FORM.matcher(Frames.text(frame));
        if (!parts.matches()) {
            throw new CorruptedFrameException("its greeting is malformed");
        }
        return new Hello(parts.group(1), new Address(parts.group(2), Integer.parseInt(parts.group(3))), parts.group(4));
    }

    String text() {
        return cluster + " " + from.node() + " " + from.slot() + " " + toNode;
    }
}
