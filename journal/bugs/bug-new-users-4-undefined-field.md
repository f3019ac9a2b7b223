# users-4: a TypeScript watch with an undefined field lost its order

**Found by** the independent test of what users' programs see, run by a model.

**How it showed.** With `{ nearest, circle: undefined }`, a fresh result listed a car 34 km away before one 1.4 km away.

**Cause.** The key alone made the query count as an area, whose result comes as changes and has no order.

**Fix.** The value decides, at no cost. Python sends `None` as null, which the node rejects.

**Test.** In `stream.test.js`.
