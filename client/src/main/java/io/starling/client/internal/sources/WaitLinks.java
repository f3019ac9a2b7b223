package io.starling.client.internal.sources;

import io.grpc.Status;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WriteRequest;
import io.starling.client.internal.gateways.Directory;
import io.starling.client.internal.transport.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Tells each gateway how long this sender's writes have waited. Its links exist only around such waits. A node that is cut
 * off answers this word as any other does, so a balancer gets many links, whatever their answers.
 */
public final class WaitLinks extends WordLinks {
    private static final long EVERY_NANOS = 50 * Loop.MILLI;
    private static final long LINGER_NANOS = 30_000 * Loop.MILLI;

    /** A node keeps a word for so long. */
    private static final long KEPT_NANOS = 1_000 * Loop.MILLI;

    /** At the start of a wait, so that all further links are there before its write is late. */
    private static final long HASTY_EVERY_NANOS = 20 * Loop.MILLI;

    private static final int RENEWED_LINKS = 3;

    private final Supplier<WriteRequest> word;

    /** Those that have made way. They stay open while their nodes keep their last word, only to withdraw that. */
    private final List<WordLink> replaced = new ArrayList<>();

    private long beganNanos;
    private long renewedNanos;
    private long spreadNanos;
    private boolean waiting;
    private long waitedNanos = -LINGER_NANOS;

    public WaitLinks(Loop loop, Directory directory, Supplier<WriteRequest> word) {
        super(loop, directory, StarlingGrpc.getWriteMethod());
        this.word = word;
    }

    /** A link says no more of a wait until it has been answered. The end of a wait is told once, and at once. */
    public void tick(boolean waits) {
        long now = loop.now();
        if (waits) {
            waitedNanos = now;
            beganNanos = waiting ? beganNanos : now;
            tend(true);
            spread(now);
        } else if (now - waitedNanos < KEPT_NANOS) {
            tend(false); // A new link withdraws what a broken one has said.
        } else if (now - waitedNanos >= LINGER_NANOS) {
            close();
        }
        for (WordLink link : List.copyOf(links)) {
            if (link.keepsToCluster()
                    && (waits ? link.isAnswered() && now - link.spokeNanos >= EVERY_NANOS : waiting)) {
                link.speak();
            }
        }
        if (waiting && !waits) {
            replaced.stream().filter(WordLink::keepsToCluster).forEach(WordLink::speak);
        }
        waiting = waits;
    }

    @Override
    public void close() {
        endReplaced();
        super.close();
    }

    private void endReplaced() {
        replaced.forEach(link -> link.end(Status.OK));
        replaced.clear();
    }

    /** The oldest links make way now and then, since the balancer may have had few nodes to choose from at their time. */
    private void spread(long now) {
        List<String> wanted = wanted();
        List<String> balancers =
                wanted.stream().filter(directory::mayBeBalancer).toList();
        int mostLinks = wanted.size() + MOST_FURTHER_LINKS;
        if (!waiting || now - renewedNanos >= KEPT_NANOS) {
            renewedNanos = now;
            endReplaced();
            for (WordLink link : List.copyOf(links)) {
                if (links.size() > mostLinks - RENEWED_LINKS
                        && link.isAnswered()
                        && balancers.contains(link.gateway)
                        && linksTo(link.gateway) > 1) {
                    links.remove(link);
                    replaced.add(link);
                }
            }
        }
        boolean hasty = now - beganNanos <= MOST_FURTHER_LINKS * HASTY_EVERY_NANOS;
        if (links.size() < mostLinks && now - spreadNanos >= (hasty ? HASTY_EVERY_NANOS : FURTHER_EVERY_NANOS)) {
            spreadNanos = now;
            balancers.stream().min(Comparator.comparingLong(this::linksTo)).ifPresent(this::open);
        }
    }

    /** Each link to a balancer has its own node's word to withdraw, and then serves the next wait. */
    @Override
    boolean isSpare(WordLink link) {
        return !directory.mayBeBalancer(link.gateway) && super.isSpare(link);
    }

    @Override
    List<String> wanted() {
        return directory.listeners();
    }

    @Override
    byte[] word() {
        return word.get().toByteArray();
    }
}
