# libraries-6: a new Java client's first burst fails beside a silent address

**Found by** the independent try of the fixes to the clients, run by a model. **It is open, shows by chance, and has no test yet.**

**How it showed.** Of 8,000 calls at once, 37 to 99% failed, some as if the node were of another cluster. With 0.4.0, a third of the clients lost 18 to 37%.

**Cause,** by reading. `Directory.choose` releases the held calls a second after the start, even while `Identity` has not settled. The good node then refuses them.
