package io.starling.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Has one save of each source's bookmarks under way at a time, since the cluster cannot order two that saw one snapshot.
 * The calls that wait are joined, so their number costs no time. Any thread may call.
 */
final class BookmarkSaves {
    private static final int MOST_PARTS = 3_000;

    private final BiFunction<String, Map<Integer, String>, CompletableFuture<Void>> sender;

    /** The first of each is under way. */
    private final Map<String, Deque<Save>> bySource = new HashMap<>();

    private record Save(Map<Integer, String> byPart, CompletableFuture<Void> done) {
        boolean hasRoomFor(Map<Integer, String> more) {
            long added = more.keySet().stream()
                    .filter(part -> !byPart.containsKey(part))
                    .count();
            return byPart.size() + added <= MOST_PARTS;
        }
    }

    BookmarkSaves(BiFunction<String, Map<Integer, String>, CompletableFuture<Void>> sender) {
        this.sender = sender;
    }

    CompletableFuture<Void> add(String source, Map<Integer, String> byPart) {
        Save save;
        boolean isFirst;
        synchronized (this) {
            Deque<Save> saves = bySource.computeIfAbsent(source, unused -> new ArrayDeque<>());
            isFirst = saves.isEmpty();
            if (saves.size() < 2 || !saves.getLast().hasRoomFor(byPart)) {
                saves.add(new Save(new HashMap<>(), new CompletableFuture<>()));
            }
            save = saves.getLast();
            save.byPart.putAll(byPart);
        }
        if (isFirst) {
            send(source, save);
        }
        return save.done.copy();
    }

    private void send(String source, Save save) {
        var unused = sender.apply(source, save.byPart).whenComplete((none, failure) -> {
            Save next = takeNext(source);
            if (next != null) {
                send(source, next);
            }
            if (failure == null) {
                save.done.complete(null);
            } else {
                save.done.completeExceptionally(failure);
            }
        });
    }

    private synchronized @Nullable Save takeNext(String source) {
        Deque<Save> saves = Objects.requireNonNull(bySource.get(source));
        saves.remove();
        if (saves.isEmpty()) {
            bySource.remove(source);
        }
        return saves.peek();
    }
}
