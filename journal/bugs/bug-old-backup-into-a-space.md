# An upgraded cluster would not restore an old backup into a space

**Found** by upgrading three nodes from 0.5.0, and restoring the backup from before the upgrade into a new space. The command left out the objects as possibly forgotten, and exited with 1.

**Cause.** Earlier releases kept no trace of the ids that they forgot, so a table that one of them has used doubts every older backup. It did so for all spaces, though those releases had only `default`.

**Fix.** That doubt covers only `default`. `HorizonTest` has the case. It costs nothing, and rows of released formats keep their meaning, since none names a space.
