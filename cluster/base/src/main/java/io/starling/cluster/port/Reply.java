package io.starling.cluster.port;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Where one request's outcome goes. It is called on an actor's thread, so it must not block or work for long. */
public interface Reply<T> {
    void done(T value);

    /** The node cannot answer now. The reason is meant for the user. */
    void unavailable(String reason);

    /** The call has changed nothing, since its subject has changed after the caller saw it. No repeat would do better. */
    default void outdated(String reason) {
        unavailable(reason);
    }

    /** Whether the caller has gone, so that work for it can be dropped without an outcome. */
    default boolean isAbandoned() {
        return false;
    }

    /** Whether the caller may be told the ids of other callers' late writes. */
    default boolean isShownIds() {
        return false;
    }

    static <T> Reply<T> of(Consumer<T> onDone, Consumer<String> onUnavailable) {
        return new Reply<>() {
            @Override
            public void done(T value) {
                onDone.accept(value);
            }

            @Override
            public void unavailable(String reason) {
                onUnavailable.accept(reason);
            }
        };
    }

    /** A reply whose value is converted on its way to this one. */
    default <S> Reply<S> after(Function<S, T> conversion) {
        return through(value -> done(conversion.apply(value)));
    }

    /** A reply that drops its value and runs the task, if the condition holds by then. */
    default Reply<T> unless(BooleanSupplier condition, Runnable instead) {
        return through(value -> {
            if (condition.getAsBoolean()) {
                instead.run();
            } else {
                done(value);
            }
        });
    }

    private <S> Reply<S> through(Consumer<S> onDone) {
        Reply<T> outer = this;
        return new Reply<>() {
            @Override
            public void done(S value) {
                onDone.accept(value);
            }

            @Override
            public void unavailable(String reason) {
                outer.unavailable(reason);
            }

            @Override
            public boolean isAbandoned() {
                return outer.isAbandoned();
            }

            @Override
            public boolean isShownIds() {
                return outer.isShownIds();
            }
        };
    }
}
