package io.starling.cluster.env;

/** The threads for long work that runs before an actor, or on one of its lanes. */
public record Cores(int count, Runner runner) {
    public static final Cores ONE = new Cores(1, (jobs, threads, job) -> {
        for (int number = 0; number < jobs; number++) {
            job.run(number, 0);
        }
    });

    /** As {@link Env#inParallel}, with the caller's thread as number 0. */
    public interface Runner {
        void inParallel(int jobs, int threads, Env.Job job);
    }

    public static Cores of(Env env) {
        return new Cores(env.cores(), env::inParallel);
    }

    public void runAll(Runnable... jobs) {
        share(jobs.length, (number, thread) -> jobs[number].run());
    }

    /** Returns when all jobs are done. */
    public void share(int jobs, Env.Job job) {
        runner.inParallel(jobs, Math.max(1, Math.min(jobs, count)), job);
    }
}
