package io.starling.client.internal.sources;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.starling.api.CallHeaders;
import io.starling.client.internal.gateways.Backoff;
import io.starling.client.internal.gateways.Directory;
import io.starling.client.internal.transport.Link;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.Slices;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a link to each gateway for a sender's words about its queue. They have connections of their own, since among the
 * writes they would be latest when they matter most.
 */
public abstract class WordLinks {
    /** While no word gets an answer in time, this often another link is tried, which a balancer may lead elsewhere. */
    static final long FURTHER_EVERY_NANOS = 100 * Loop.MILLI;

    static final int MOST_FURTHER_LINKS = 8;

    final Loop loop;
    final List<WordLink> links = new ArrayList<>();
    final Directory directory;
    private final MethodDescriptor<?, ?> method;
    private final Backoff backoff;
    private long soughtNanos;

    WordLinks(Loop loop, Directory directory, MethodDescriptor<?, ?> method) {
        this.loop = loop;
        this.directory = directory;
        this.method = method;
        backoff = new Backoff(loop);
    }

    /** What a link says now. */
    abstract byte[] word();

    void onAnswer(byte[] message, int length) throws IOException {}

    void onFailure(Status status) {}

    /** The addresses that should hear the word. */
    List<String> wanted() {
        return directory.addresses();
    }

    /** @param urgent whether the word is worth further links if the present ones are silent */
    final void tend(boolean urgent) {
        long now = loop.now();
        List<String> wanted = wanted();
        boolean seeks = urgent
                && now - soughtNanos >= FURTHER_EVERY_NANOS
                && links.stream().allMatch(link -> link.silentNanos() >= FURTHER_EVERY_NANOS);
        soughtNanos = seeks ? now : soughtNanos;
        for (String gateway : wanted) {
            if (linksTo(gateway) == 0 && (seeks || backoff.allows(gateway, now))) {
                open(gateway);
            }
        }
        for (WordLink link : List.copyOf(links)) {
            if (!wanted.contains(link.gateway)
                    || (!urgent && isSpare(link))
                    || link.silentNanos() >= Link.PATIENCE_NANOS) {
                link.end(Status.DEADLINE_EXCEEDED);
            }
        }
        List.copyOf(links).forEach(Link::keepsToCluster);
        if (seeks
                && links.stream().anyMatch(link -> link.silentNanos() >= FURTHER_EVERY_NANOS)
                && links.size() < wanted.size() + MOST_FURTHER_LINKS) {
            open(wanted.get(links.size() % wanted.size()));
        }
    }

    public void close() {
        List.copyOf(links).forEach(link -> link.end(Status.CANCELLED));
    }

    final long linksTo(String gateway) {
        return links.stream().filter(link -> link.gateway.equals(gateway)).count();
    }

    final void open(String gateway) {
        var link = new WordLink(gateway);
        links.add(link);
        link.start();
        link.speak();
    }

    /** Whether the link can end once the word is no longer urgent. */
    boolean isSpare(WordLink link) {
        return links.stream()
                .anyMatch(other -> !other.equals(link)
                        && other.gateway.equals(link.gateway)
                        && other.wasHeard()
                        && other.heardNanos() >= link.heardNanos());
    }

    final class WordLink extends Link {
        long spokeNanos;

        /** When each request was sent that has no answer yet. A gateway that cannot pass the word on answers late. */
        private final ArrayDeque<Long> unanswered = new ArrayDeque<>();

        WordLink(String gateway) {
            super(WordLinks.this.loop, gateway, method);
        }

        @Override
        protected Metadata headers() {
            Metadata headers = super.headers();
            headers.remove(CallHeaders.CLUSTER, Directory.UNSETTLED); // A wait for the cluster's id is a wait too.
            return headers;
        }

        void speak() {
            spokeNanos = loop.now();
            unanswered.addLast(spokeNanos);
            send(Slices.of(word()));
        }

        boolean isAnswered() {
            return unanswered.isEmpty();
        }

        long silentNanos() {
            return unanswered.isEmpty() ? 0 : loop.awakeNanosSince(unanswered.getFirst());
        }

        @Override
        protected void onMessage(byte[] message, int length) throws IOException {
            unanswered.pollFirst();
            onAnswer(message, length);
        }

        @Override
        protected void onReady() {}

        @Override
        protected void onEnd(Status status) {
            links.remove(this);
            if (linksTo(gateway) == 0) { // Links that end together are one failure.
                backoff.failed(gateway, loop.now(), 0);
            }
            onFailure(status);
        }
    }
}
