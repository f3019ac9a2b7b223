package io.starling.cluster.env;

import java.util.function.Function;

/** Starts a node's actors. */
public interface Spawner {
    /**
     * Constructs the actor for a slot and returns it. Messages that reach the slot before this call are dropped, and
     * those that reach it during the call wait.
     */
    <A extends Actor> A spawn(int slot, Function<Env, A> constructor);
}
