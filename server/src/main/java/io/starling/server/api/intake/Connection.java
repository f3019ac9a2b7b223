package io.starling.server.api.intake;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandler;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.starling.server.net.Networks;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A caller's socket, which knows how long its bytes may have waited. Only its loop may call what it adds.
 *
 * <p>A backlog in it holds the intake's time back for as long as the most patient of its live writers waits. After that
 * the connection is <i>passed over</i>, and the live writes in that backlog are refused. Until they
 * have been, their writers' own spaces wait. Without a writer, it is passed over only for its own traffic.
 *
 * <p>Until it has brought writes it is <i>paced</i>: what it sends cannot make its loop's turns long.
 *
 * <p>Every way of closing it leads to {@link Closing}.
 */
public final class Connection extends NioSocketChannel implements Backlog {
    /** Without a live writer. One may be about to start behind a burst of other traffic. */
    private static final long LEAST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int CROWD_TASKS = 8;

    /** That of its caller, from {@link Networks}. */
    public final String network;

    /** Its socket is one of them. */
    public final CallerFiles files;

    /** The earliest at which it may have been made. */
    final long openedNanos;

    private final Set<Writer> liveWriters = new HashSet<>(0);
    private final Closing closing = new Closing(this);

    @SuppressWarnings("NullAway.Init") // Set before anything is read.
    private KernelQueue queue;

    private volatile long firstTurn = Long.MAX_VALUE;
    private long earliestNanos;
    private long passedOverNanos;
    private volatile @Nullable Stamps stamps;
    private boolean reading = true;
    private final Pace pace;
    private boolean paced = true;
    private volatile boolean stranger = true;
    private volatile boolean spared;
    private boolean givingWay;
    private boolean readsAhead;
    private boolean hasTurn;
    private long readBytes;
    private long bytesBeforeLastRead;
    private boolean wasEmptied;
    private boolean isReadToEnd;
    private volatile boolean ignored;
    private boolean blocked;
    private boolean behindOtherTraffic;

    Connection(Channel listener, SocketChannel socket, long openedNanos, CallerFiles files) {
        super(listener, socket);
        this.files = files;
        network = Networks.of(socket.socket().getInetAddress());
        this.openedNanos = openedNanos;
        earliestNanos = openedNanos;
        passedOverNanos = openedNanos;
        pace = new Pace(openedNanos);
        config().setAutoClose(false); // Or a failed write would close the socket on what is unread.
    }

    /** A request on it has shown the role that it needs. */
    public void onAdmitted() {
        stranger = false;
    }

    /** Whether no request on it has shown a role. Any thread may ask. */
    public boolean isStranger() {
        return stranger;
    }

    /** For one whose bytes may be writes, or which is another node's. */
    public void endPacing() {
        paced = false;
    }

    /** Its first bytes will ask for a TLS handshake, which is more work than their number says. */
    public void expectHandshake() {
        pace.setAwaitsHandshake(true);
    }

    public boolean isPaced() {
        return paced;
    }

    /** For one whose call no other node can answer. A node that sends its callers away lets that call end first. */
    public void spare() {
        spared = true;
    }

    public boolean isSpared() {
        return spared;
    }

    public boolean hasLiveWriter() {
        return !liveWriters.isEmpty();
    }

    /** Stop when what was read has to wait. Its time then counts until reading goes on. */
    public void setReading(boolean wanted) {
        if (wanted == reading || (isClosing() && !wanted)) {
            return;
        }
        reading = wanted;
        queue.doubt();
        if (wanted) {
            earliestNanos = queue.emptyNanos();
        }
        track(this);
        config().setAutoRead(wanted || readsAhead);
    }

    /** Has more read though reading has stopped. That counts as having waited for as long as the rest. */
    public void setReadingAhead(boolean wanted) {
        if (wanted != readsAhead) {
            readsAhead = wanted;
            config().setAutoRead(wanted || reading);
        }
    }

    /** Null for one that can bring no writes, and so may close at once. */
    public void setLastReader(Closing.@Nullable LastReader reader) {
        closing.setReader(reader);
    }

    /** Whether it is closed, or is open only for its last reader. Any thread may ask. */
    public boolean isClosing() {
        return closing.hasBegun() || !isOpen();
    }

    /** Runs when it is cut off or closed, whichever is first. */
    public void whenClosing(Runnable task) {
        var unused = closing.ended.thenRun(task);
    }

    /** Its protocol throws away all that follows, so its last reader must account for that. Any thread may call. */
    public void ignoreRest() {
        ignored = true;
    }

    public boolean isRestIgnored() {
        return ignored || isClosing();
    }

    /** Until it closes, the gateway leaves time for writes that are on their way from a node that stands by. */
    public void holdAllowance() {
        Allowance allowance = loop().allowance;
        allowance.hold();
        var unused = closeFuture().addListener(closed -> allowance.release());
    }

    /** Its bytes come through such a node. Returns what must be told, before each piece, when that may have arrived there. */
    public LongConsumer expectStamps() {
        holdAllowance();
        stamps = new Stamps(this);
        return stamps::onStamp;
    }

    /** The node that passes it on says that its caller keeps replies waiting. Any thread may call. */
    public void onCallerStalled() {
        if (stamps != null) {
            stamps.onCallerStalled();
        }
    }

    /** Has the listener's bootstrap add its handlers now, as it would have done at the accept. */
    public void giveToBootstrap() {
        ChannelHandlerContext bootstrap = parent().pipeline().lastContext();
        try {
            ((ChannelInboundHandler) bootstrap.handler()).channelRead(bootstrap, this);
        } catch (Exception failure) {
            pipeline().fireExceptionCaught(failure);
        }
    }

    /** Runs a task on its loop, unless the port has closed. Any thread may call. */
    public void post(Runnable task) {
        try {
            eventLoop().execute(task);
        } catch (RejectedExecutionException closed) {
            // The caller may be an actor, which outlives the port.
        }
    }

    /** Closes it without waiting for the caller to read, and frees what the kernel holds. Any thread may call. */
    public void abortAfter(int seconds) {
        if (seconds == 0 && eventLoop().inEventLoop()) {
            closing.abort();
            return;
        }
        post(() -> {
            Future<?> timer = eventLoop().schedule(closing::abort, seconds, TimeUnit.SECONDS);
            var unused = closeFuture().addListener(closed -> timer.cancel(false));
        });
    }

    /** The same as {@link #post}, for a task of which there may be thousands at once. Other work does not queue behind it. */
    public void postChore(Runnable chore) {
        loop().addChore(chore);
    }

    /** The same for one of a space's. It waits neither behind another space's, nor behind those of new connections. */
    public void postChore(String space, Runnable chore) {
        loop().addChore(space, chore);
    }

    /** Counts its loop's turns. */
    public long turn() {
        return loop().turn();
    }

    /** Whether many tasks wait at its loop, as when a crowd connects. */
    public boolean isCrowded() {
        return loop().waitingWork() > CROWD_TASKS;
    }

    /** Reads nothing until a chore has run. Nobody waits for it meanwhile, so the live writes that came by then are refused. */
    public void setAside(Runnable chore) {
        config().setAutoRead(false);
        postChore(() -> {
            if (!isClosing()) {
                passedOverNanos = loop().clock.getAsLong();
                behindOtherTraffic = true;
                config().setAutoRead(true);
                chore.run();
            }
        });
    }

    /** Has the loop ask this backlog after each poll, until it is empty. */
    public void track(Backlog backlog) {
        loop().track(backlog);
    }

    @Override
    public OptionalLong waitingSince(long polledNanos) {
        if (reading && !givingWay) {
            queue.onPolled();
        }
        if (queue.isKeptEmpty() || !isOpen()) {
            pace.onEmpty();
            liveWriters.forEach(Writer::onAwaited);
            return OptionalLong.empty();
        }
        if (reading) {
            loop().hurry();
        }
        if (pace.awaitsHandshake()) {
            return OptionalLong.of(polledNanos); // No write can have been sent yet.
        }
        long sinceNanos = reading ? queue.emptyNanos() : earliestNanos;
        // Before its first poll it has had no chance to show a writer.
        boolean impatient = firstTurn < loop().turn() && polledNanos - sinceNanos > patienceNanos();
        if (impatient || sinceNanos < passedOverNanos) {
            liveWriters.forEach(writer -> writer.onPassedOver(sinceNanos));
            behindOtherTraffic = sinceNanos < passedOverNanos
                    ? behindOtherTraffic && !(blocked && hasLiveWriter())
                    : !hasLiveWriter();
            passedOverNanos = polledNanos;
            return OptionalLong.of(polledNanos);
        }
        liveWriters.forEach(Writer::onAwaited);
        return OptionalLong.of(sinceNanos);
    }

    @Override
    protected void doBeginRead() throws Exception {
        if (!(reading || readsAhead) || givingWay) {
            return; // A decoder that has handed nothing on asks for more, whatever the channel's settings.
        }
        super.doBeginRead();
        if (firstTurn == Long.MAX_VALUE) {
            queue = new KernelQueue(loop(), openedNanos);
            track(this);
            firstTurn = loop().turn();
            loop().pollAgain();
        }
    }

    @Override
    protected int doReadBytes(ByteBuf into) throws Exception {
        queue.doubt();
        long nowNanos = loop().clock.getAsLong();
        loop().onRead(nowNanos, this);
        int mostBytes = hasTurn ? pace.turnBytes() : Pace.READ_BYTES;
        if (paced && givesWay(nowNanos)) {
            return 0;
        }
        if (reading) {
            earliestNanos = queue.emptyNanos();
            if (stamps != null) {
                stamps.onRead();
            }
        }
        int room = paced ? Math.min(mostBytes, into.writableBytes()) : into.writableBytes();
        unsafe().recvBufAllocHandle().attemptedBytesRead(room);
        int count = read(into, room);
        pace.onRead(count);
        if (count < room) {
            pace.onEmpty();
            queue.onEmptied(nowNanos, reading);
        } else {
            track(this);
        }
        return count;
    }

    private int read(ByteBuf into, int mostBytes) throws IOException {
        int count;
        try {
            count = into.writeBytes(javaChannel(), mostBytes);
        } catch (IOException reset) {
            isReadToEnd = true;
            closing.onInputEnded(true);
            throw reset;
        }
        if (count < 0) {
            isReadToEnd = true;
            closing.onInputEnded(false);
        }
        bytesBeforeLastRead = readBytes;
        readBytes += Math.max(0, count);
        wasEmptied = count < mostBytes;
        return count;
    }

    /** Reads from now on, whoever had stopped that, and no longer wakes for room to write. */
    void readOn() {
        clearOpWrite();
        blocked = false;
        config().setAutoRead(true);
        setReading(true);
        read();
    }

    /** Hands one read to the pipeline, without waiting for a poll or for its turn. Returns false if nothing had come. */
    boolean readAtOnce() {
        if (!hasUnreadBytes()) {
            return false;
        }
        earliestNanos = queue == null ? openedNanos : queue.emptyNanos();
        ByteBuf bytes = alloc().ioBuffer(Pace.READ_BYTES);
        try {
            if (read(bytes, Pace.READ_BYTES) <= 0) {
                return false;
            }
            pipeline().fireChannelRead(bytes.retain()).fireChannelReadComplete();
            return true;
        } catch (IOException reset) {
            return false;
        } finally {
            bytes.release();
        }
    }

    boolean awaitsHandshake() {
        return pace.awaitsHandshake();
    }

    /** If so, it is out of the polls, and waits in line for its next read. */
    private boolean givesWay(long nowNanos) throws IOException {
        if (!stranger) {
            pace.earn(nowNanos);
        }
        if (!givingWay && !hasTurn && loop().isOverrun(!pace.isAhead())) {
            int waitingBytes = unreadBytes();
            givingWay = true;
            clearReadPending();
            track(this);
            loop().waitInLine(network, pace.workBytes(waitingBytes), this::takeTurn);
        }
        hasTurn = false;
        return givingWay;
    }

    private void takeTurn() {
        givingWay = false;
        queue.doubt();
        if (isOpen() && config().isAutoRead()) {
            hasTurn = true;
            unsafe().read();
        }
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer unsent) throws Exception {
        if (closing.hasBegun()) {
            // As on a closed socket. gRPC counts on that: it resets its calls afterwards, which callers would not
            // retry.
            var closed = new ClosedChannelException();
            while (unsent.remove(closed)) {}
            return;
        }
        pace.setAwaitsHandshake(false);
        try {
            super.doWrite(unsent);
        } catch (IOException reset) {
            closing.onInputEnded(true);
            closing.begin();
            throw reset;
        }
        blocked = !unsent.isEmpty();
        if (blocked) {
            loop().hurry();
        }
    }

    /** TLS would give its handshake up, though the end of that may be unread, with a write behind it. */
    @Override
    public ChannelFuture close() {
        SslHandler tls = pipeline().get(SslHandler.class);
        if (tls != null && !tls.handshakeFuture().isDone()) {
            post(closing::begin);
            return closeFuture();
        }
        return super.close();
    }

    @Override
    protected void doClose() throws Exception {
        super.doClose();
        closing.ended.complete(null);
    }

    @Override
    protected AbstractNioUnsafe newUnsafe() {
        return new NioByteUnsafe() {
            @Override
            public void close(ChannelPromise promise) {
                if (closing.isOver() || !isOpen() || eventLoop().isShuttingDown()) {
                    super.close(promise);
                } else {
                    if (isReadToEnd) {
                        // Or every poll would bring it again. With a thousand of them, none could vouch for a time.
                        clearReadPending();
                    }
                    closing.begin();
                    var unused = closeFuture().addListener(closed -> promise.trySuccess());
                }
            }
        };
    }

    /** The earliest at which the bytes that were last read may have arrived. */
    public long earliestNanos() {
        return stamps == null ? earliestNanos : Math.min(earliestNanos, stamps.earliestNanos());
    }

    public boolean hasUnreadBytes() {
        return arrivedBytes() > readBytes;
    }

    /** All that have reached its socket. */
    long arrivedBytes() {
        try {
            return readBytes + unreadBytes();
        } catch (IOException closed) {
            return readBytes;
        }
    }

    /** Those too, as of the last read. That seldom takes a call of the system. */
    public long bytesKnownToHaveArrived() {
        return wasEmptied ? readBytes : arrivedBytes();
    }

    public long readBytes() {
        return readBytes;
    }

    public long bytesBeforeLastRead() {
        return bytesBeforeLastRead;
    }

    private int unreadBytes() throws IOException {
        return javaChannel().socket().getInputStream().available();
    }

    public boolean isReading() {
        return reading;
    }

    /** Whether its socket holds the caller's bytes and no others, so that they can be counted. */
    public boolean isBare() {
        return stamps == null && pipeline().get(SslHandler.class) == null;
    }

    boolean wasDelayedElsewhere() {
        return stamps != null && stamps.areLate();
    }

    /** The backlog of a caller who has stalled reaches back into the sockets of a node that stands by. */
    boolean isPassedOver() {
        return earliestNanos < passedOverNanos
                || (stamps != null
                        && stamps.hasCallerStalled()
                        && stamps.areLate()
                        && passedOverNanos != openedNanos
                        && earliestNanos() < passedOverNanos);
    }

    /** Whether its own backlog is its caller's doing. If it was passed on, the link may have held up replies to writes. */
    boolean answersForItsBacklog() {
        return stamps == null || behindOtherTraffic || stamps.hasCallerStalled();
    }

    Set<Writer> liveWriters() {
        return liveWriters;
    }

    /** Whether its loop's time takes it into account by now. Any thread may ask. */
    boolean isAnsweredFor() {
        return !isOpen() || (firstTurn != Long.MAX_VALUE && firstTurn < loop().answeredTurn());
    }

    Loop loop() {
        return (Loop) eventLoop();
    }

    long patienceNanos() {
        // What waits behind a reply that the caller does not take is late by the caller's own doing.
        return liveWriters.stream()
                .filter(writer -> !(blocked && writer.isWhole()) && !writer.hasGivenWay())
                .mapToLong(Writer::patienceNanos)
                .max()
                .orElse(waitsForOthers() ? Writer.ENDLESS_PATIENCE : LEAST_PATIENCE_NANOS);
    }

    /** If so, its next bytes may be writes to any space, and only the node keeps them waiting. */
    private boolean waitsForOthers() {
        return reading && !pace.hasOwnBacklog();
    }
}
