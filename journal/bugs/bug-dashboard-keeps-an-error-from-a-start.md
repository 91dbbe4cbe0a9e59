# The dashboard suggested lost data after an ordinary restart

**Found by** a model that repeated the browser tests on a loaded host. `TestDashboardShowsAnOutageOfItsOwnNode` failed in 1 of 2 runs.

**Cause.** A starting node answers that it has not loaded the metadata, and advises to ask a node that has kept its data. The page hides the errors of its cards while the
status is not current, but it kept them. The status is requested every 2 s and the cards every 4 s, so the old error appeared beside a current status.

**Fix.** A card drops the message of a request that began or ended while the status was not current. It stays dimmed until its next answer.

**Not enough.** The page also withdraws errors when the cluster becomes healthy, but the first status after a restart can still have problems.

**Cost.** An error that outlasts an outage appears up to 4 s later.

**Test.** `TestDashboardKeepsNoErrorFromTheStartOfItsNode`.
