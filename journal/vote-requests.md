# Vote requests and the candidate's own write

## Problem

`TestSlowDisksElectALeaderInOneTerm` began to fail after unrelated changes had shifted the simulator's random numbers. The defect was
older: with other seeds, it fails 19 of 60 runs on 3c06bf10, and failed 22 of 60 after those changes.

A candidate synced its term and vote before it asked for votes, and the voters then synced theirs. With 700 ms per disk operation,
the first write took up to 2.6 s. The others knew of no election meanwhile, and had only an estimate of that time. They started a second
election, or the candidate's own timer ran out during the second write.

## Options

| Option | Failures of that test | Verdict |
|---|---|---|
| Voters wait for the whole estimate after a pre-vote, not half of it | 17 of 60 seeds | A wrong guess: the candidate's own timer fails too |
| Send requests at once | 0 of 60 | Unsafe. After a crash, a late vote for unsynced entries would count for a shorter log. Replies would have to repeat the log's end, which changes a peer message |
| Send them once the log is durable, in parallel with the write of the own vote | 1 of 200 (seed 128, not examined) | Chosen. It moves one line |

A later build passed that test with each of the seeds 1 to 150.

## Why it is safe

A candidate becomes leader only with its own durable vote, so it cannot lead a term twice. If it crashes before that write and campaigns in the same
term again, a late vote from the first attempt may count. That voter compared its log with one that the candidate had synced. Any committed entry that
the voter held was therefore in that log, and no later leader removes it.

An election now takes one write instead of two in a row. The gain in failover time was not measured.
