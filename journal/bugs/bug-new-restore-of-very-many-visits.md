# A restore dropped the members of an object's further writes

**Found by** the independent test of the operator's tools, run by a model, on real processes. 0.8.0 has it too.

**How it showed.** A taxi that waited to leave 2,100 fences was restored into an empty cluster. It was a member of only the first 2,048, and `restore` exited with 0. After a later backup, the other fences also had a wrong order of arrival.

**Cause.** One write takes 2,048 visits. What a visit counts for depends on what the backup changes of its object, and only the first write changes anything. So the further ones saw no news, and three earlier fixes had each guessed at a part of it.

**Fix.** From level 8 on, the table keeps what the first write found until the last has come, and no visit begins meanwhile. It is stored with the table. The guesses remain for old steps, for a repeat, and after a report in between, whose enters the further writes can now date.

**Rejected.** Collecting the visits until the last write would be exact too. But it holds megabytes for each object, and needs a way to notice a missing part.

**Cost.** About 100 bytes for each such object during its restore, and a look at an empty map for each enter. A table's head has a further field.

**Test.** `RestoredInPartsTest` runs every case of `RestoredBackupsTest` with an empty first write, and reloads the table before the second. Eleven cases failed before. `MovingFleetTest` does the same with random histories.
