package io.starling.cluster.placement;

/** How widely hosts are behind the cuts. Each step of placement is more work, so the wider that is, the less is changed. */
public enum Lateness {
    NONE,
    /** All hosts of some box are late. It may be divided, but no work is spent on mere balance. */
    SOME_BOX,
    /** Most hosts are, so no place is a hot spot either. */
    MOST_HOSTS
}
