package io.starling.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.starling.server.api.standby.GatewayLink;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A way to a port that can hold all bytes back, as a network does that has lost a link. */
final class Cable implements AutoCloseable {
    /** What was read while it was cut, and each piece that stalled. */
    final BlockingQueue<String> held = new LinkedBlockingQueue<>();

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private volatile boolean lost;
    private volatile CountDownLatch mended = new CountDownLatch(0);

    /** Runs while a question or an answer of a {@link GatewayLink} is on its way, and may move a clock. */
    volatile Runnable onLinkPiece = () -> {};

    /** Gets each piece once the other end's socket has it. */
    volatile Consumer<String> onDelivered = piece -> {};

    /** Opens when a piece of a {@link GatewayLink} was too large. */
    final CountDownLatch linkLost = new CountDownLatch(1);

    /** A larger piece is lost, and so is all that follows it on its connection. */
    volatile int largestBytes = Integer.MAX_VALUE;

    /** Such a piece never arrives, nor does what follows it on its connection. */
    volatile Predicate<String> stallsAt = piece -> false;

    Cable(int toPort) throws IOException {
        start(() -> {
            while (!listener.isClosed()) {
                Socket near = listener.accept();
                Socket far = new Socket(InetAddress.getLoopbackAddress(), toPort);
                var isLink = new AtomicBoolean();
                start(() -> carry(near, far, isLink));
                start(() -> carry(far, near, isLink));
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    void cut() {
        mended = new CountDownLatch(1);
    }

    /** Cuts it, and from now on neither end hears that the other has closed. */
    void lose() {
        lost = true;
        cut();
    }

    void mend() {
        mended.countDown();
    }

    private void carry(Socket from, Socket to, AtomicBoolean isLink) throws IOException, InterruptedException {
        byte[] bytes = new byte[1 << 16];
        try {
            for (int count; (count = from.getInputStream().read(bytes)) >= 0; ) {
                String piece = new String(bytes, 0, count, ISO_8859_1);
                if (ByteBuffer.wrap(bytes).getInt() == GatewayLink.OPENING) {
                    isLink.set(true);
                }
                if (stallsAt.test(piece)) {
                    held.add(piece);
                    return;
                }
                if (mended.getCount() > 0) {
                    held.add(piece);
                }
                if (count > largestBytes) {
                    if (isLink.get()) {
                        linkLost.countDown();
                    }
                    return;
                }
                mended.await();
                if (isLink.get()) {
                    onLinkPiece.run();
                }
                to.getOutputStream().write(bytes, 0, count);
                onDelivered.accept(piece);
            }
            if (!lost) {
                to.shutdownOutput();
            }
        } catch (IOException broken) {
            if (!lost) {
                to.close();
            }
        }
    }

    private interface Work {
        void run() throws IOException, InterruptedException;
    }

    private static void start(Work work) {
        var thread = new Thread(() -> {
            try {
                work.run();
            } catch (IOException | InterruptedException closed) {
                // One end has hung up.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public void close() throws IOException {
        mend();
        listener.close();
    }
}
