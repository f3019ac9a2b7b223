# `certs` gave an added node a revoked token

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** A token was taken out of every node's file. It worked again at the next node that was added.

**Cause.** `certs` built each new file from the three `.token` files.

**Fix.** A new node gets no token that another node's file in that folder lacks, and the command says so. It cannot see files that were edited only on the nodes.

**Cost.** None.

**Test.** `CertsCommandTest.anAddedNodeGetsNoTokenThatAnotherHasLost`.

**The independent try** found that a token which had only lost a role or been tied to a space gets everything back, and that a folder made beforehand skips the check.
The check only searched the files for the token's text, so a line that nodes skip as bad counted too.

**Second fix.** `certs` reads the files with the nodes' own parser, and any new file grants a token what all of them do. If they put it in different spaces, that is nothing.
`anAddedNodeGrantsATokenWhatAllOthersDo` and `aFolderThatWasMadeBeforehandGetsNoRevokedToken` fail without it.

**Its cost.** A token that was made in an earlier run than a new file, but after the other files, looks revoked. So deleting the files one by one no longer replaces a token: edit them.

## What this fix broke

The independent test of this fix, run by a model, replaced a token by deleting one node's file after another. The new token looked revoked, since the other files lacked it.
The folder does not record which of the two happened, so the safe reading stays. `CertsCommandTest.norIsItInALaterRun` is expected to fail.
