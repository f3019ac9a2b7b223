package io.starling.server.runtime;

import io.netty.buffer.ByteBuf;
import io.starling.cluster.env.Address;
import io.starling.cluster.links.Flow;
import java.util.ArrayList;
import java.util.List;

/** Takes one actor's frames to the sockets of its loop, from whichever thread the actor is on. */
final class Outbox {
    private final ActorLoop loop;
    private final boolean prompt;
    private List<Letter> letters = new ArrayList<>();

    /** What was handed to the loop must be written first, also once the actor is back there. */
    private long handed;

    private volatile long written;

    private record Letter(Address endpoint, Flow flow, ByteBuf frame) {}

    /** @param prompt whether its frames leave at once. If not, they leave with the others of the loop's pass. */
    Outbox(ActorLoop loop, boolean prompt) {
        this.prompt = prompt;
        this.loop = loop;
    }

    void add(Address endpoint, Flow flow, ByteBuf frame) {
        flow.onQueued(frame.readableBytes());
        letters.add(new Letter(endpoint, flow, frame));
    }

    void flush() {
        if (letters.isEmpty()) {
            return;
        } else if (loop.inEventLoop() && written == handed) {
            write(letters);
            letters.clear();
            return;
        }
        List<Letter> taken = letters;
        letters = new ArrayList<>();
        long number = ++handed;
        loop.execute(() -> {
            write(taken);
            written = number;
        });
    }

    private void write(List<Letter> batch) {
        for (Letter letter : batch) {
            loop.endpoint.write(letter.endpoint, letter.flow, letter.frame);
        }
        if (prompt) {
            loop.endpoint.flush();
        }
    }
}
