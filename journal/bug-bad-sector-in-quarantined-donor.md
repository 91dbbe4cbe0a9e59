# A bad sector in a quarantined donor blocks every recovery (open)

**Found by:** a model that had not written the code, testing recoveries. Release 0.3.0 has it too.

**Symptom:** One node lost its disk, and the source of the recovery had a flipped bit. The only donor was quarantined, had lost its WAL, and returned EIO in
the same span. Six of six attempts of `group recover` failed, and the group stayed down.

**Cause:** `ReadQuarantined` reopens the store for each read, and records only `ErrDamaged`. It forgets a media error, so each plan assigns the same fill.

**Proposed fix, not applied:** After a media error, `ReadQuarantined` verifies the donor's store, saves its suspended ranges in `Service.unreadableRanges`,
and tries the donor's WAL. The next plan reads those ranges again and counts the ones that still fail as gaps, as it does for a source. No unreadable range
leaves the manifest. The change decides which records a recovery offers to give up, and there was no time for an independent test of it. It depends on
[the fix for reads from a donor's WAL](bug-wal-fill-hides-donor-segments.md).

**Test:** `TestUnreadableRangeOfAQuarantinedDonorIsNotOfferedAgain`, an expected failure.
