package io.starling.cluster.env;

import com.google.protobuf.ByteString;

/** A link with a wrong MTU carries small messages and loses large ones, so a message that tests a link must be large too. */
public final class Padding {
    /** It fills a packet on any network, one with jumbo frames too. */
    public static final ByteString FULL_PACKET = ByteString.copyFrom(new byte[9216]);

    private Padding() {}
}
