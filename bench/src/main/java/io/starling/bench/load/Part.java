package io.starling.bench.load;

/** One of the equal shares of a load that several machines play together. They count from 0. */
public record Part(int index, int count) {
    public static final Part WHOLE = new Part(0, 1);

    public Part {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException("There is no part " + index + " of " + count + ". They count from 0.");
        }
    }

    /** Returns how many it has of so many things that are dealt out in turn. */
    int shareOf(int things) {
        return (things - index + count - 1) / count;
    }

    /** The first part also watches the cluster. */
    boolean isFirst() {
        return index == 0;
    }
}
