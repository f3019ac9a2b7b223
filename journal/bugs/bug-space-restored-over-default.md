# A backup of one space was restored over `default`

**Found** by running `backup --space` and then a plain `restore`. The objects went into `default`, and replaced those there that had the same id and a lower `seq`.

**Cause.** The file did not name its space.

**Fix.** It does now, and `restore` goes there unless `--space` names another. `SpacesIT` has the case. It costs the name's bytes.
