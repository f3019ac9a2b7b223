package io.starling.server.api.watch;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.starling.api.v1.WatchOp;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.json.Line;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Consumer;

/**
 * The latest posts to this node's streams. A copy that a proxy has given up on may come after the
 * one that it sent instead, and after later posts, which it must not undo. Any thread may call.
 */
final class Posts {
    /** An entry takes about 128 bytes, so each kind has a hundredth of the heap. */
    private static final long MOST_POSTS = Runtime.getRuntime().maxMemory() / 100 / 128;

    private final ConcurrentMap<Long, Post> latest = CacheBuilder.newBuilder()
            .maximumSize(MOST_POSTS)
            .<Long, Post>build()
            .asMap();

    /** Hashes of the latest lines that came without a request id. */
    private final Set<Long> plainLines = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .maximumSize(MOST_POSTS)
            .<Long, Boolean>build()
            .asMap());

    /** What all copies of one request share. They may be read at the same time, and any may break off. */
    static final class Post {
        private long taken;

        /** Passes on those of a copy's next lines that no copy has brought yet. */
        synchronized void pass(long linesBefore, List<Line> lines, Consumer<List<Line>> stream) {
            long known = Math.max(0, taken - linesBefore);
            if (known < lines.size()) {
                taken = linesBefore + lines.size();
                stream.accept(lines.subList((int) known, lines.size()));
            }
        }
    }

    /** One stream's numbered posts. Only the highest number counts, so there is nothing to forget. */
    static final class Series {
        private long number;
        private Post post = new Post();

        /** As {@link Post#pass}, unless a later post has come first. */
        synchronized void pass(long given, long linesBefore, List<Line> lines, Consumer<List<Line>> stream) {
            if (given < number) {
                throw new Refusal(
                        HttpResponseStatus.CONFLICT,
                        "this is post " + given + ", but the stream has had post " + number
                                + "; give a new post a higher number");
            } else if (given > number) {
                number = given;
                post = new Post();
            }
            post.pass(linesBefore, lines, stream);
        }
    }

    /** Notes a line of a post without a request id, and returns whether the stream has had the same before. */
    boolean repeats(String stream, WatchOp line) {
        return !plainLines.add(Hashing.murmur3_128(stream.hashCode())
                .hashBytes(line.toByteArray())
                .asLong());
    }

    Post find(String stream, String requestId) {
        long name = Hashing.sha256()
                .hashString(stream + requestId, StandardCharsets.UTF_8)
                .asLong();
        return latest.computeIfAbsent(name, unused -> new Post());
    }
}
