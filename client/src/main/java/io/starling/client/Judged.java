package io.starling.client;

import io.starling.client.internal.writes.OwnWrites;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets a client's own writes have their say on the answer to a question. */
final class Judged {
    interface Judge<T> {
        T judge(T answer, long askedNanos);
    }

    private Judged() {}

    /** Unlike a dependent future, it fails with the cause itself, and passes a cancellation on. */
    static <T> CompletableFuture<T> ask(OwnWrites own, Supplier<CompletableFuture<T>> question, Judge<T> judge) {
        long askedNanos = own.now();
        CompletableFuture<T> asked = question.get();
        var judged = new CompletableFuture<T>();
        var unused = asked.whenComplete((answer, failure) -> {
            if (failure == null) {
                judged.complete(judge.judge(answer, askedNanos));
            } else {
                judged.completeExceptionally(failure);
            }
        });
        unused = judged.whenComplete((answer, failure) -> asked.cancel(false));
        return judged;
    }
}
