# `produce` and `consume` made no progress over a slow link

**Found by:** a model that had not written the code, testing clients.

**Symptom:** Loading 30 MB at 10 Mbit/s failed after 33 s, with most lines of unknown outcome. Release 0.3.0 loaded it.
`consume` printed nothing at 2 Mbit/s, also in 0.3.0.

**Cause:** franz-go allows 10 s for a request of any size, and then repeats it unchanged. A produce request had up to
16 MiB; compression had hidden that until `produce` stopped compressing. Fetches had the default limit of 50 MiB.

**Rejected:** A longer timeout would delay leaving a dead node. A smaller batch limit would refuse large records.

**Fix:** `transferWindow` limits the unacknowledged bytes, and the sum of the fetch limits, to what was transferred in
the last one to two seconds, and at least 512 KiB. One record or batch always fits.

**Cost and limits:** One record, or one stored batch, must still cross the link in about 10 s. The load takes 25 s at
10 Mbit/s, where 0.3.0 compressed it and took 3 s. An unavailable group pauses the other groups' lines sooner,
for [20 s at a time](bug-produce-window-blocks-healthy-groups.md). The minimum window is too large for 230 kbit/s, where `produce` stores nothing;
300 kbit/s works. The window grows slowly at long round trips: at 1.5 s, 20 MB took `produce` 41 s instead of 27 s, and `consume` ran at a third of its rate.

**Tests:** `TestProduceBuffersOnlyTheWindowBeforeAnAcknowledgement`, `TestTransferWindowAdmitsOneOversizedRecord`,
`TestFetchLimitFollowsTheTransferRate`. Expected failures: `TestTransferWindowFitsAVerySlowLink`, `TestFetchLimitGrowsAtALongRoundTrip`.
