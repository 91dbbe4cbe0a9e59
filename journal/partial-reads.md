# Many replaying consumers

Fetches shrink to 32 KiB as the memory for responses runs out. Each one then read a whole span, up to 512 KiB of records,
and discarded its read-ahead for being too large.

Two options were not built. Making old reads wait for a span's worth of memory would queue every large response behind them.
Caching the rest of each span needs about 40 MB for 660 readers (computed), and a miss costs a whole span.

A reader inside a span now reads one block at a time. A cache of a sixteenth of the memory limit keeps its current block, and
separately its file position, so a miss costs one block. Eviction is random, because readers take turns. A read-ahead that is too large is split.
Reads in progress and read-aheads each gave up half of their memory for the cache. The changes were only measured together.

Disk bytes per stored byte served; one node, single runs of 8 s, before columnar blocks:

| Consumers x partitions | Values | 1 MiB fetches | 16 KiB fetches | 3d63ece |
|---|---|---|---|---|
| 20 x 33 | 17% random | 1.01 | 1.02 | 6.6 and 34.9 |
| 20 x 33 | Random | 1.03 | 1.02 | |
| 20 x 167 | 17% random | 1.50 | 1.34 | |
| 1 x 33 | 17% random | 1.03 | 1.00 | |

At most 396 MiB were resident. 3,340 readers exceed the cache. A block is still decompressed for each fetch that takes a part of it.
