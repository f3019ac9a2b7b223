package io.starling.server.api.standby;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.AttributeKey;
import io.starling.model.Limits;
import io.starling.server.api.guard.Grants;
import io.starling.server.api.guard.OpenWrites;
import io.starling.server.api.guard.Places;
import io.starling.server.api.intake.Connection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's end of a {@link GatewayLink}. It knows whom the other node lets in, and the connections that came over it
 * end with it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends the link.
public final class LinkEnd extends SimpleChannelInboundHandler<ByteBuf> {
    /** The other end has given up long before. A machine that is lost closes nothing. */
    private static final int SILENCE_SECONDS = 3;

    private static final String STOPPING = "the node that passes this connection on is stopping. Try another node.";

    private static final AttributeKey<LinkEnd> PASSED_BY = AttributeKey.valueOf("passedBy");

    /** All of one gateway's. Any thread may call. */
    public static final class All {
        private final Map<Long, LinkEnd> byId = new ConcurrentHashMap<>();
        private final LongSupplier clock;
        private final LongSupplier cluster;
        private final Consumer<Connection> recheck;

        /** @param recheck gets each connection whose node has changed its grants */
        public All(LongSupplier clock, LongSupplier cluster, Consumer<Connection> recheck) {
            this.clock = clock;
            this.cluster = cluster;
            this.recheck = recheck;
        }

        public void take(Connection link) {
            link.setLastReader(null);
            link.holdAllowance();
            link.endPacing();
            link.onAdmitted();
            link.pipeline()
                    .addLast(
                            new ReadTimeoutHandler(SILENCE_SECONDS),
                            new LengthFieldBasedFrameDecoder(Limits.MESSAGE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
                            new LinkEnd(this, link));
        }

        /** Returns false if there is no such link. */
        public boolean carry(long id, int number, Connection passed) {
            LinkEnd end = byId.get(id);
            if (end == null) {
                return false;
            }
            passed.attr(PASSED_BY).set(end);
            OpenWrites.of(end.link).carry(passed);
            end.carried.put(number, passed);
            passed.closeFuture().addListener(unused -> end.carried.remove(number, passed));
            Places places = end.places;
            return end.link.isOpen() && (places == null || places.enter(passed));
        }
    }

    private final All all;
    private final Connection link;
    private final Map<Integer, Connection> carried = new ConcurrentHashMap<>();
    private volatile Grants grants = new Grants(Map.of(), Set.of());

    /** Those of the other node, if it has tokens. It cannot tell whose its callers are. */
    private volatile @Nullable Places places;

    private LinkEnd(All all, Connection link) {
        this.all = all;
        this.link = link;
    }

    /** Those of the node that has passed this connection here, or null if it came by itself. */
    public static @Nullable Grants grantsOf(Channel connection) {
        LinkEnd end = connection.attr(PASSED_BY).get();
        return end == null ? null : end.grants;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf message) {
        if (LinkMessages.isStalls(message)) {
            LinkMessages.readStalls(message).forEach(this::onStall);
        } else if (!LinkMessages.isQuestion(message)) {
            long id = message.readLong();
            grants = LinkMessages.readGrants(message);
            if (places == null && grants.roles() != null) {
                places = new Places(grants.connections());
            }
            all.byId.put(id, this);
            carried.values().forEach(all.recheck);
        } else if (link.isWritable()) {
            context.writeAndFlush(Unpooled.wrappedBuffer(
                    Unpooled.copyLong(all.clock.getAsLong(), all.cluster.getAsLong()),
                    LinkMessages.fillIn(message, this::readBytes)));
        }
    }

    private void onStall(int number) {
        if (number == LinkMessages.STOPPING) {
            carried.values().stream()
                    .filter(passed -> OpenWrites.of(passed).stopped().isEmpty())
                    .forEach(passed -> OpenWrites.hangUpOnceAnswered(passed, STOPPING));
        } else {
            Optional.ofNullable(carried.get(number)).ifPresent(Connection::onCallerStalled);
        }
    }

    private long readBytes(int number) {
        Connection passed = carried.get(number);
        return passed == null ? Flow.ABSENT : StampedBytes.readBytes(passed);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        all.byId.values().removeIf(this::equals);
        carried.values().forEach(passed -> passed.abortAfter(0));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        link.abortAfter(0);
    }
}
