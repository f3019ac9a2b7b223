# The client's files depend one way

57 files of the Java client formed one circle. Most were drawn in by a logger's name and by the factory of loops in `Settings`. The rest were a constant in `writes`, and the parts of a watcher, which all called `Watcher` back.

Those parts now name what they need of it in a small interface of their own, as `WriteLinks.Listener` did already. `ShownResult` is nested in `KeptQuery`, since the two are one object that is split for the cache.

The *packages* still form a circle: the public one has both the entry point and the types that the internal ones return. Ending that would move public types, so `ArchitectureTest` checks the files instead.
The Python and TypeScript modules had no circle. `.ci/lint.d/client-imports` keeps it so.
