# `restore` from a pipe called a good backup no backup, or hung

**Found by** an independent test of the operator's tools, run by a model.

**Cause.** It checks the whole file before it writes, so its second reading found the pipe empty.

**Fix.** It refuses at once what is not an ordinary file, and says why. `--check` still takes a pipe.

**Test.** `BackupsTest.aRestoreRefusesWhatItCannotReadTwice`.
