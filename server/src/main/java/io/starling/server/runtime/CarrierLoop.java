package io.starling.server.runtime;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.starling.server.net.CpuShare;
import io.starling.server.net.Sockets;

/** A thread that only reads and writes some of another loop's sockets. */
final class CarrierLoop extends SingleThreadIoEventLoop {
    private final CpuShare cpu = new CpuShare(System.nanoTime());

    CarrierLoop() {
        super(null, new DefaultThreadFactory("sockets", true), Sockets.ioHandlers());
    }

    /** Any thread may ask. */
    double load(long nowNanos) {
        return cpu.recent(nowNanos);
    }

    @Override
    protected int runIo() {
        cpu.sample(System.nanoTime());
        return super.runIo();
    }
}
