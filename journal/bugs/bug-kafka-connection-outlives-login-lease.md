# An open Kafka connection outlived the login lease

**Found by** a model that had not written the code, testing [the login lease](bug-login-lease-gaps.md) on real processes.

**How it showed.** Four of seven nodes were cut off and decommissioned, and `user revoke` succeeded. That user's open connection to one of them still got Metadata and DescribeConfigs, up to 49 s later.

**Cause.** Kafka checked the lease only for a new connection. Open ones relied on the isolation check, which passes while a node reaches most nodes of its old catalog.

**Fix.** The lease is checked with the permit, before each response. As over HTTP, the response waits up to 1 s for it. The connection is then reset. Produce and administrative changes are not checked: they need a leader, which would grant the lease.

Rejected: closing connections in the supervisor. It runs once a second, so after a pause a request could precede it, and every long pause would close all connections.

**Cost.** One read of the catalog's status per request other than Produce.

**Tests.** `TestOpenConnectionGetsNoResponseWithoutTheLoginLease`, `TestResponseWaitsForTheReturnOfTheLoginLease`.
