package io.starling.index.results;

/** The threads to which a settle may hand some of its queries, when they are too much for its own. */
public interface Helpers {
    Helpers NONE = new Helpers() {
        @Override
        public int threadsFor(long nanos) {
            return 1;
        }

        @Override
        public void share(int jobs, int threads, Job job) {
            throw new IllegalStateException("There are no helpers.");
        }
    };

    interface Job {
        /** No two run at once with the same {@code thread}, which is below the number of threads. */
        void run(int number, int thread, PartialSink sink);
    }

    /** How many threads so much work is worth now, with the caller's own. */
    int threadsFor(long nanos);

    /** Returns once all jobs are done, and the settle's own sink has had what they gave to theirs. */
    void share(int jobs, int threads, Job job);
}
