# K155: a copied page counted its next write as too small

**Found by** a model's reading of the Java client.

**How it showed.** Only in a test: a write that was added to a sent `WriteBuffer` had too small a size, and could have a negative one.

**Cause.** A copy drops the texts of erased rows, but kept the running sizes that counted them.

**Fix.** The page remembers how many bytes its copying dropped.

**Cost.** One addition for each write.

**Test.** `WritePageTest`, which was expected to fail.
