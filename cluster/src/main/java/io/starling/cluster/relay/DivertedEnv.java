package io.starling.cluster.relay;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Meters;
import io.starling.cluster.wire.Envelope;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** An actor's world, with its messages given to someone else to send. */
record DivertedEnv(Env env, BiConsumer<Address, Envelope> sender) implements Env {
    @Override
    public void send(Address to, Envelope message) {
        sender.accept(to, message);
    }

    @Override
    public Address self() {
        return env.self();
    }

    @Override
    public long incarnation() {
        return env.incarnation();
    }

    @Override
    public long nanos() {
        return env.nanos();
    }

    @Override
    public long wallMicros() {
        return env.wallMicros();
    }

    @Override
    public RandomGenerator random() {
        return env.random();
    }

    @Override
    public void execute(Runnable task) {
        env.execute(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        env.schedule(delayNanos, task);
    }

    @Override
    public float busy() {
        return env.busy();
    }

    @Override
    public Disk disk() {
        return env.disk();
    }

    @Override
    public Lane newLane(String name) {
        return env.newLane(name);
    }

    @Override
    public Meters meters() {
        return env.meters();
    }
}
