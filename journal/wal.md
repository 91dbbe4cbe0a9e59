# WAL layout and recovery

## Problem

Every append waits for one WAL write, so the steady state should be one direct, synchronous write and no metadata operation. That means overwriting old files, and recovery must then tell three things apart in the same bytes: stale records, a torn last write, and damage to a record that was acknowledged. Truncating in the third case loses data silently. The log also has to work on a full disk, and under the simulator it has no source of randomness.

Only the chosen design was built. The others were rejected by the counterexamples below, not by measurement.

## Record framing

| Option | Space | Outcome |
|---|---|---|
| One header per record, with a sequence and a checksum | 32 B a record | A client's payload can contain a valid header with a future sequence. After the file is recycled, it may lie exactly at the end of the log. A secret salt would prevent that, but a bit flip in the last record would still look like a torn write. |
| One header per 4 KiB page | 0.8% | Payloads cannot forge headers. A page torn between sectors and a page with a flipped bit both fail their checksum, so the last record stays ambiguous. |
| **One header per 512-byte sector** | 3.2% | A torn write leaves each sector old, zero or new, and all three verify. A sector that does not verify is damage, in the last record too. |

The payload is copied into an aligned buffer anyway, so the headers cost no extra copy. Each sector also carries the record's checksum: two torn attempts at one position, with payloads of equal length, could otherwise add up to one complete record.

A device that tears inside a sector can make a torn write look like damage, if all other sectors of that write arrived. That errs toward a rebuild from peers, not toward loss.

## Files

| Option | Outcome |
|---|---|
| Numbered files, renamed when recycled | A rename and a directory sync per 8 MiB on the append path. A missing last file looks like a shorter log. |
| Fixed names, order read from the first record of each file, records never span files | If a large record tears at the start of the next file and a small one then fits into the previous file, the wrong file looks newest. If the first page of the newest file is destroyed, nothing says which file to search. |
| The same, with the successor named in each file's last record | Works, but needs slack in every file, and a payload above the slack needs new space on a full disk. |
| **A ring in a manifest, records span files** | The next position is always known. Any missing file is detected. A record that crosses a boundary takes two writes, once per 8 MiB. |

The ring never shrinks. Shrinking would rewrite the manifest, which can fail ambiguously on a full disk and then blocks appends, and the size is already bounded by the peak of unreleased data. Ten files are reserved at creation, so that 64 MiB of live records need no allocation.

A first version of recovery, on paper, walked forward from the record that the newest file's first page names. In a ring of two files a torn write can overwrite the start of that record. Recovery therefore takes the highest position that any sector names and never depends on released records.

`Open` syncs the last record's files and the directory. A process that is killed inside a write leaves a record that is readable but not yet durable, and the next process would otherwise acknowledge it.

## Measurements

32 vCPUs shared with other work, one virtual ext4 disk, three runs each (`go test ./internal/storage/wal -run - -bench .`, with `-benchtime 3000x` for appends).

| Case | Time |
|---|---|
| Append of 15,000 B, first pass over allocated but unwritten extents | 0.31, 0.35, 0.45 ms |
| The same, recycled files | 0.26, 0.27, 0.32 ms |
| Replay of 64 MiB, unthrottled | 133, 143, 193 ms |

Prewriting the files would save about 0.1 ms per append during the first 80 MiB only, and would cost 0.8 s of a 100 MiB/s disk at creation, so it is not done. `Open` reads the live records in 1 MiB reads, one page of each file, and the newest file once more; a test bounds that. For 64 MiB on disk this computes to 0.72 s at 100 MiB/s.

## Files are added beside the writes

A write that needed files created them and replaced the manifest first: three rounds of syncs, or 50 to 113 ms on a busy slow disk, for every 32 MiB of a deferred flush and every 8 MiB of a growing ring. On a tmpfs, the allocation alone touches every page.

| Option | Verdict |
|---|---|
| Create spare files ahead, and replace the manifest in the write | Not built. Two of the three rounds would stay |
| **A job creates the files and replaces the manifest, while writes continue** | Chosen |

Both manifests give the same files to every position up to the end of the ring as it was when the job was planned, so either recovers the writes up to there, and the format is unchanged. A write beyond that end waits for the job, and counts as stalled meanwhile.
The job starts when less than a quarter of a second of writes fits. In a burst on a disk of 12 MiB/s, the longest write of each second is now 41 to 72 ms at a mean of 40, with or without a job in that second. The gain was not measured alone.
