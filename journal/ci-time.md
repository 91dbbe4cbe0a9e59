# The time of CI

`.ci/run` took 28 to 37 minutes on 32 cores. The goal was under 20, without a weaker or less reliable test.

## Where the time went

Each step of 3c06bf10 ran once, with `go test -json` and a wrapper that timed each test binary. Several steps ran at once beside other work, at a load
average of 35 to 130 on 32 cores, so wall times are too long, and CPU times somewhat too.

| Step | Wall, s | CPU, s | Critical path |
|---|---|---|---|
| `race` | 1,269 | 5,402 | `internal/node` 1,200 s and `test/sim` 1,132 s, each on one core. The next package took 234 s, and the cluster tests 143 s |
| `mutate` | 787 | 6,901 | 82 builds, each followed by the directed tests until one failed. The 10 bugs that only seeds catch ran them all, and so did the unmodified source |
| `test` | 507 | 4,303 | `test/faults` 496 s (F08 367 s), `internal/node` 479 s on one core, `test` 446 s (two upgrades, 403 s). It repeated all of `short` |
| `fuzz` | 279 | 983, with `audit`, `bench` and `package` | 31 fuzzers, one after another |
| `external` | 247 | 647 | The dashboard with 2,000 groups, 227 s |
| `audit` | 133 | | |
| `install`, `lint` | 91, 76 | | |
| `package`, `bench` | 30, 10 | | |

`short` was not timed on that commit. The first guess was that the cluster tests and their shared disk dominate. The largest item was two packages of simulations that never called `t.Parallel`.

## Changes

| Change | Gain by itself |
|---|---|
| `t.Parallel()` in 605 tests of `internal/node` and `test/sim`, which each own a scheduler and a file system | With `-short`, 52 and 54 s at a load of 130. Under the race detector their longest tests take 67 and 123 s, which now bounds them instead of the sums above |
| `long` runs only the tests that `short` skipped or reduced | One run of the short tests less: 1,842 CPU-seconds, builds included |
| A planted bug first meets the test that caught it last, or the seeds. Only that test is repeated on the unmodified source | Removes 11 whole runs of the directed tests, and the tests before the catching one for 72 bugs. Not timed in full |
| Three fuzzers at once | Not timed alone |
| Builds, lint, planted bugs, fuzzers and the simulations under the race detector share one stage | Not timed alone |
| Directed tests for the two planted bugs that only seeds 1,248 and 3,483 caught | `mutate` fell from 8,832 to about 2,600 CPU-seconds, one run each |
| The simulations under the race detector run as many tests at once as there are cores, instead of 8 | `test/sim` needs 3,600 CPU-seconds there, so 8 at once bounded it at 450 s. Not timed alone |

The long tests are taken from the skip events of `short`. A name prefix or a list would let both start at once, but a test that missed the convention would never run.
Three tests use fewer seeds with `-short` instead of skipping. They are found in the source and repeated whole, so a tenth to a fifth of their cases still runs twice.
The race steps repeat the short tests on purpose, as another check.

`-test.failfast` does not stop tests that wait in `t.Parallel`, so `mutate` kills the test binary at its first failure.

## What failed

- **All cluster steps at once.** With `long`, `race`, `external` and `audit` in one stage, on a machine that other work had brought to a load of 450, three tests timed out:
  F04 found no successor with headroom, F08's final read did not finish, and the dashboard's topic was not confirmed. They had passed at a load of 130.
  Those steps take turns again, although their overlap might be harmless on an idle machine.
- **`GOGC=400` for the mutants.** One reached 4.6 GB, and 32 run at once.
- **`nice`** was replaced by `SCHED_IDLE`, which yields at every wakeup. With the kernel's autogroups, neither yields to processes with another session ID.
- **The steps that only compute, at `SCHED_IDLE` beside the cluster tests.** A whole run took 705 s on an otherwise idle machine, but `TestRollingRestartFailsNoAppend` failed: five of its six nodes
  reported overload, at a delay of 34 ms. The scheduling policy does not cover the disk, which the compilers share. Those steps now run first, which costs a few minutes.

## Cluster tests after the other packages

`short`, `long` and `race` each gave all their packages to one `go test`, so the cluster tests began beside the compilers and up to 31 other test binaries. `race` took
5,157 CPU-seconds in 314 s, and the upgrade tests compiled four releases during `long`. With about five times more work than cores, `TestSafeToStopAndStatusFollowAFailure` waited three
minutes for an overload to end, and a node of `TestRecoverFillsGapsFromQuarantinedData` missed its heartbeats during a recovery. Both answers were true of the host.

Each of those steps now runs its packages with node processes last. The step `releases` compiles the old releases in the first stage, and `external` has a stage of its own.
No test changed. The added time was not measured; the estimate is five minutes.

## Not measured

All steps take about 15,000 CPU-seconds, which is 8 minutes of 32 cores. Two cores would need about two hours for that, unless a quiet machine spends much less. Each step's result has its CPU time.
