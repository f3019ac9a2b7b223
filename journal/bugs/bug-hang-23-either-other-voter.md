# A cleanly stopped voter needs particular others

**Found by** the independent test of membership, run by a model, on real processes. **It is not fixed.**

**How it showed.** Voter a of three stopped cleanly, b died, and a started again. In half of the turns, a and c did not serve.

**Cause.** A stopping voter keeps the receipts of the first majority that answers, and needs those very voters at its next start.

**The attempt.** It collected receipts from all voters, and accepted any majority of them. That passed the bug's test, but a rolled-back folder then replaced a committed entry, and gave one term two leaders.

**Why no rule can do both.** Suppose that a may go on with either. Cut c off, let a restart and commit with b, roll a's folder back to the stop, and take b away.
To a and c this is exactly the case above, so they would serve without those commits. One rolled-back disk must lose nothing, so they have to wait. With five voters, two pairs take the places of b and c.
Only a witness outside the folder, such as a counter in hardware, could tell the two apart.

**Tests.** In `FarewellTest`, `aVoterThatStoppedCleanlyGoesOnWithEitherOther` stays expected to fail. `oneFarewellNeverServesTwoLives` failed with the attempt.
