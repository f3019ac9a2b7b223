# `upgrade` within a space said that there was nothing to do

**Found** by running `starling upgrade` with the admin token of one space, in the middle of a rolling upgrade. It printed that level 0 was the newest, and exited with 0.

**Cause.** The command reads the levels from the status, and a space's status hides them.

**Fix.** The command fails and names the token that it needs. `UpgradeCommandTest` has the case. It costs nothing.
