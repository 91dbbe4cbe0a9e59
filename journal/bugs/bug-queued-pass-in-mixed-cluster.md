# An upgraded follower compacted after 0.3.0 had confirmed the delete policy

## How it showed

A model that had not written the code, testing upgrades, changed `cleanup.policy` to `delete` while passes were queued. Of 5,802 records
that were readable after the change, the one upgraded node kept 60.

## Cause

Queued passes outlast the policy, and the command waits for them. A leader that runs 0.3.0 does not wait.

## Fix

Below cluster version 4, no pass starts once the policy has ended, as in 0.3.0.

## Cost

Until then, replicas can differ in the replaced values that they keep after such a change. An upgraded leader cannot tell whether a
follower's pass still runs, so the command has an unknown outcome until its wait for followers times out.

## Tests

`TestQueuedPassEndsWithTheCompactPolicyBeforeFinalization`
