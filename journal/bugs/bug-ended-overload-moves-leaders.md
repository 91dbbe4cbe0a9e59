# Leaders moved for an overload that had ended

**Found by** a model that had not written the code, starving one node's processor for a few seconds in the simulator.

**How it showed.** Episodes of 2.5 and 3 s moved all groups after their end. So did a longer one, seconds later, for a group that its minute had held until then.

**Cause.** A leader was judged without its two worst seconds. The rest of one episode kept it unfit for 10 s. Only a slow disk stopped counting at the end of its overload.

**Fix.** The miss meter omits its latest episode of over two seconds instead, once there has been no miss for 300 ms. An episode in progress and a second one still count, and peers still learn of every miss.

**What remains.** An episode that lasts until the verdict, which comes after 3 to 4 s, moves the groups. Until then it is the same history as a lasting fault. A later verdict would only move that limit, and delay every real recovery.

**Tests.** `TestOverloadThatHasEndedMovesNoLeader`, with the control `TestRecurringOverloadMovesTheGroups`, and the expected failure `TestOverloadOfFiveSecondsMovesNoLeader`.
