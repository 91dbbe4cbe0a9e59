# Waiting Produce requests held their batches twice

**Found by** a model that had not written the code, in a heap profile of [a burst](bug-slow-drain-after-burst.md): 34 MB of request frames were live beside 31 MB of their copied batches.

**Cause.** A request's partitions start in an array of one element. With a second partition the slice moved, and the first one's old copy kept the whole frame alive until the response.
The `appends` budget counted only the copies, so its 160 MiB could take 320.

**Fix.** The array is cleared once the slice has moved.

**Cost.** None.

**Test.** `TestWaitingRequestOfSeveralPartitionsHoldsItsBatchesOnce`.
