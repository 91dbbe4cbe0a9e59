# A new client waited behind the retries of others on a starved leader

**Found by** the model that wrote the start queue ([retry-storms.md](../retry-storms.md)). **Open in part.**

**Cause.** While the loop is late, 50 waiting connections start per second, newest first. Beside thousands of retries per second, a new client was rarely the newest, and waited for the bound of 5 s.

**Fix.** The queue counts recent connections by client address and client ID. One passes the newest if its client has a quarter as many. The start rate is unchanged.

**Failed attempt.** Choosing the lowest count among the connections of the last 250 ms. A new client still waited 5.4 s, probably because one round of a starved process takes longer than that.

One node shared a core with 18 busy loops, on a loaded host. It had 4,000 producers with a request timeout of 1 s. Eight new clients sent ApiVersions, in one run per build:

| Build | Answered after | Connections in the listen queue afterwards |
|---|---|---|
| Before | None within 6 s | 2,846 to 4,097 |
| After | Six within 0.12 to 1.24 s | 0 to 1,377 |
| | Two within 5.9 s | 3,777 and 4,044 |

The host's load differed between the runs, so they do not isolate the change. In another run of the old order, two clients waited over 5 s with an empty listen queue afterwards.

**What remains.** A node that cannot even accept its connections in time has no order to choose. A new client counts as a retrying one if they share an address and a client ID, or with TLS an address.

**Tests.** `TestNewClientStartsBeforeTheNewerRetriesOfOthers`, and the expected failure `TestNewClientOnTheHostOfRetryingOnesStartsFirst`.
