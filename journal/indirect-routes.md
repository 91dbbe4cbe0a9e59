# One broken peer link

Only leaders announce their groups, and a node hid every peer that it could not hear. With one link down it told clients that working groups had
no leader, and clients that had bootstrapped from it made no progress.

| Option | Verdict |
|---|---|
| Keep naming the last known leader | Names dead nodes, and misses a leader that was elected after the link broke |
| Close client connections, as an isolated node does | Fails clients with one bootstrap address, and HTTP forwarding |
| Gossip liveness in heartbeats | Quadratic in size. A peer that has not yet noticed a failure revives the dead leader, which slows every failover |
| Ask the unreachable node itself, through one peer | Chosen. The answer is first-hand, and the same proxy call forwards HTTP requests and confirms topics |

Nothing is sent while all links work. A node searches for at most 4 missing peers per 250 ms, however many are down. The routes are separate from the
directory, so elections, deletions and safety checks never act on them.

Not solved: a node that is cut off from the metadata leader keeps an old catalog, so it does not know topics that are created meanwhile. Its catalog check
is deliberately not proxied: it would learn that it is behind, could not catch up, and would then refuse Metadata for all topics.
