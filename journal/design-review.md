# Design review of 0.3.0

A model that wrote none of the code read what is new since 3d63ece: `node` and its components, `delta`, `fairqueue`, `load`,
`memory`, `backup`, `loop`, `producerstore`, the new files of `segment`, `compaction` and `kafka`, and about half of `columnar`.
It did not read `admission`, `iosched` or the catch-up pacer, which were changing, and read only part of `status`. It also used
`deadcode`, a search for repeated lines, and a scan of the syntax tree for methods that are named like queries and assign to their receiver.

## Verdict

The split works. `node` has under 900 lines, against 8,562. An append passes through one function, `attemptAppend`, with named
outcomes. The rollback states are one table. Each queue that was read has a bound, its own or its source's. One product function was
unreachable. The search for repeated lines found mostly imports and declarations; the duplicated logic below was found by reading.

## Bugs, fixed

Each has a test that failed before its fix. None lost data or gave a wrong answer.

| Bug | Effect | Cause |
|---|---|---|
| A base that was saved during a segment sync got the WAL pin 0 when the sync ended | The whole WAL counted as live, which stops a node's appends until that replica's next base | The end of a sync assumed that nothing saves a base meanwhile. The repair of lost producers does |
| An exceeded disk quota failed compaction's spill file, and the opening of a new store | The pass that would free space failed on every retry | The node tested for `ENOSPC` and `EDQUOT`, and storage had two tests of its own for `ENOSPC`. All now use `vfs.IsOutOfSpace` |
| The garbage sampler kept indexes into its samples after some were dropped | After a pass interrupted a run, it estimated 36% garbage instead of 50%, so passes came late | The index was discarded only at the end of a run |

`go mod download` also changed `go.work.sum`, after which the package's version ended in `.modified`.

## Structure, fixed

| Finding | Change |
|---|---|
| A merge and a restore each made a producer run durable in their own way | One `extendFile` |
| The removal of an incarnation, the concatenation of blocks and a running mean of a rate each existed twice | One of each |
| Getters with effects: `FindPreviousAppend` proposed an entry, `getShard` started a goroutine, `GetEstimate` dropped samples | Renamed, with about ten others |
| "Deferral" had a second meaning in `flush` | `blockedPinSequence` |
| `metadata/commands.go` held both the caller's side of a command and the leader's queue | `command_queue.go` |
| A dozen comments named identifiers or files from before the split | Corrected |
| No invariant covered a group's `heldBytes` | Added |

The fingerprints of seeds 1 to 24 were equal before and after these refactorings.

## Open

| Finding | Why it matters |
|---|---|
| Imports are layered, but calls are not. `replicas` has 22 dependencies, and `peers` calls up to `rollback`, `health`, `metadata` and `producers` | Interfaces hide these cycles from the linter. Reentrancy is ruled out only by the order in `tick.go` and `settle.go` |
| Every component can write the exported fields of `Group`, `Peer` and `process.Context` | Ownership is a comment there. The pin bug above was a rule between two packages that neither stated |
| `reads`, `rpc`, `reuse` and `producerstore.Budget` keep totals that no invariant checks | A leaked count stops that work for good, and the simulator sees it only once the bound is reached |
| A Kafka batch that reuses a sequence older than its producer's last five gets `DUPLICATE_SEQUENCE_NUMBER` if the search of the log reaches its bound or fails | Clients take that for success, although the records were not compared. The guarantees state the bound |
| A producer store deletes obsolete files before it writes evictions | A file that can never be deleted blocks them, until the memory bound refuses new producers. The error is logged |
| Deletion has three schedulers: segments, retained WAL files, and directory trees | The pause after a deletion bounds the first two separately, and the third has none |
| Several functions of `recovery` and `reuse` walk the quarantine, and records are hashed in `reads`, `reuse` and `batch` | Their rules for errors and fields differ, so merging them is no pure refactoring |
| `wire.Reader.Get*` consumes input, and `admission.CountUncommittedBytes` sets a total | They read as queries |
| "Quarantined" means both a node that may not lead and data that is set aside | Both are names that users see |
| About 1,000 of 82,000 product lines exceed 120 columns, and many statements assign several unrelated fields | The code is denser than its line count suggests |

## As a new user

From a clone, the README's demo and quick start worked as written. With the binary from the unpacked package, three nodes under load
lost one to SIGKILL and took it back; `bench` and `cluster verify` found no difference. The package has a notice for each of the 33 linked modules.

`pacelog produce` got 72 variants of two files (line ends, encodings, byte order marks, malformed JSON), and `serve` 29 of a config file.
Each was stored as typed, gave the same configuration, or was refused with its cause.
