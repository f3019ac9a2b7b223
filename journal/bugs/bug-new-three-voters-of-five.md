# A cluster of five had three voters

Found by comparing the promises with the code.

**How it showed.** On two machines, or while one node was slow, five nodes had three voters. After a power cut they then waited for each of the three, where any four nodes should do.

**Cause.** Three were preferred whenever one machine would have most of the five. On two machines one has most of three as well. And a slow node did not count among the five.

**Fix.** Five, unless one of three or more machines or zones would have three of them. A slow voter keeps its seat if nobody can take it.

**What is left, and why.** With nodes on three machines as 3, 1 and 1, two promises exclude each other. Five voters would lose their majority for good with the first machine,
and all data with it. So that cluster keeps three, one on each machine.

**Cost.** Two more logs are written on two machines.

**Test.** `FiveVotersTest`.
