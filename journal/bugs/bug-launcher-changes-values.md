# The launcher changed values, and overlooked flags in files

**Found** by starting commands with about 40 sets of JVM flags, beside 0.5.0. `-Dsecret=it's` in `STARLING_JAVA_OPTS` stopped every command, and `-Dsecret=a\b` lost its
backslash. 0.5.0 passed both on as they were. With `-Xmx256m` or another collector in an `@file` or a `-XX:VMOptionsFile`, a node did not start, as in 0.5.0.

**Cause.** `xargs` split the flags, by the shell's rules. And the launcher looked for the user's heap and collector only in the variables.

**Fix.** Quotes count only around a whole flag or value, and the files are read too. `LauncherIT`.

**Cost.** Nothing, unless such flags are given.
