# hole-21: a token that was taken out keeps working

**Found by** the independent test of membership, run by a model.

**How it showed.** A node's only token was commented out, and still wrote 10 s later. One bad line had the same effect on every token that the same edit removed.

**Cause.** `TokenFile` took a file whole or not at all, and kept the earlier tokens otherwise. A file with no token counted as bad.

**Fix.** The tokens in force are those of the file's good lines. A change to one counts once it has lasted a second. `TokenLines` judges each line alone.
A deleted file has no tokens. Nor has one that the node may not read, which is what `sed -i` by another user can leave behind in the very edit that revokes a token.
Any other failure to read keeps the tokens, since a flood of connections could otherwise lock everybody out by using up descriptors.

The first fix waited for the whole file to stand still. The independent test of that fix, run by a model, added a token every second, and nothing was ever revoked.

The file's own time no longer decides whether it is settled: `cp -p` gives a half-written file an old one. A byte order mark is skipped, or it would cost the first line its token.

**Cost.** A change takes 1.0 to 1.4 s, where it took 0.5 to 1 s. A writer that leaves the file empty for over a second locks everybody out until it has finished, and so do wrong permissions.
Neither can be told from a revocation. A node still does not start with a faulty file.

**Test.** `TokenFileTest`. Three cases fail when faulty files are ignored, and one when the whole file must stand still.
