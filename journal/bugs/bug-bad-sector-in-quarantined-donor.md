# A bad sector in a quarantined donor blocks every recovery

**Found by:** a model that had not written the code, testing recoveries. Release 0.3.0 has it too.

**Symptom:** One node lost its disk, and the source of the recovery had a flipped bit. The only donor was quarantined, had lost its WAL, and returned EIO in
the same span. Six of six attempts of `group recover` failed, and the group stayed down.

**Cause:** `ReadQuarantined` reopens the store for each read, and recorded only `ErrDamaged`. It forgot a media error, so each plan assigned the same fill.

**Rejected:** Answering from the donor's WAL in the attempt that meets the error. That plan had counted on the segments, so it had not checked whether
the WAL's batches were replaced, or hold deleted keys.

**Fix:** After a media error, the donor verifies up to 64 MiB from the requested offset, and remembers in memory the spans that keep failing. The next plan reads
them again, as it does [for a source](bug-bad-sector-blocks-recovery-from-quarantine.md). It forgets those that have become readable, names the others, and takes them
from another copy or a WAL if it can. No unreadable range leaves the donor's manifest.

That second read skipped the WAL pages to which a span refers, so a bad sector there looked as if it had passed, for a source too. It now includes them.

**Cost:** The first attempt fails, and so does the first after a restart of the donor's node. Bad sectors that are far apart take one attempt each.

**Test:** `TestUnreadableRangeOfAQuarantinedDonorIsNotOfferedAgain`, `TestWALOfAQuarantinedDonorSuppliesItsUnreadableRange`,
`TestReopenedStoreSuspendsASpanWhoseRetainedFileHasABadSector`.
