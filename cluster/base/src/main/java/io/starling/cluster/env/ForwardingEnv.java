package io.starling.cluster.env;

import io.starling.cluster.wire.Envelope;
import java.util.random.RandomGenerator;

/** Passes every call on to another {@link Env}, so that a subclass states only what it changes. */
public abstract class ForwardingEnv implements Env {
    private final Env env;

    protected ForwardingEnv(Env env) {
        this.env = env;
    }

    @Override
    public final void send(Address to, Envelope message) {
        send(to, message, Traffic.LIVE);
    }

    @Override
    public void send(Address to, Envelope message, Traffic traffic) {
        env.send(to, message, traffic);
    }

    @Override
    public void leave(int slot, Envelope message) {
        env.leave(slot, message);
    }

    @Override
    public long backlog(Address to, Traffic traffic) {
        return env.backlog(to, traffic);
    }

    @Override
    public long silenceOnFullLink(String node) {
        return env.silenceOnFullLink(node);
    }

    @Override
    public boolean hasRoom(Address to, Traffic traffic) {
        return env.hasRoom(to, traffic);
    }

    @Override
    public void recycle(Envelope message) {
        env.recycle(message);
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
    public void unschedule(Runnable task) {
        env.unschedule(task);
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
    public float cpu() {
        return env.cpu();
    }

    @Override
    public int cores() {
        return env.cores();
    }

    @Override
    public int ownCores() {
        return env.ownCores();
    }

    @Override
    public int threadsFor(long workNanos) {
        return env.threadsFor(workNanos);
    }

    @Override
    public void inParallel(int jobs, int threads, Job job) {
        env.inParallel(jobs, threads, job);
    }

    @Override
    public Disk disk() {
        return env.disk();
    }

    @Override
    public Notes notes() {
        return env.notes();
    }

    @Override
    public Lane newLane(String name) {
        return env.newLane(name);
    }

    @Override
    public Lane newAside(String name) {
        return env.newAside(name);
    }

    @Override
    public NodeRoom room() {
        return env.room();
    }

    @Override
    public Level level() {
        return env.level();
    }

    @Override
    public RoadMaps maps() {
        return env.maps();
    }

    @Override
    public Meters meters() {
        return env.meters();
    }
}
