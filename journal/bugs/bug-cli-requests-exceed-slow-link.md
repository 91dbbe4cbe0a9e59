# `produce` and `consume` made no progress over a slow link

**Found by:** a model that had not written the code, testing clients.

**Symptom:** Loading 30 MB at 10 Mbit/s failed after 33 s, with most lines of unknown outcome. Release 0.3.0 loaded it.
`consume` printed nothing at 2 Mbit/s, also in 0.3.0.

**Cause:** franz-go allows 10 s for a request of any size, and then repeats it unchanged. A produce request had up to
16 MiB; compression had hidden that until `produce` stopped compressing. Fetches had the default limit of 50 MiB.

**Rejected:** A longer timeout would delay leaving a dead node. A smaller batch limit would refuse large records.

**Failed attempt:** A window limited the unacknowledged bytes to those of the last two seconds, and at least 512 KiB. It
[blocked healthy groups](bug-produce-window-blocks-healthy-groups.md), stored nothing at 230 kbit/s, and cut `consume` to a third of its rate at a round trip of 1.5 s.

**Fix:** `kafkaConnection` renews the library's deadlines whenever bytes move, and `TCP_NOTSENT_LOWAT` makes writes follow the link.
`transferMonitor` extends `--timeout` while a message that has been on the wire for 0.5 s makes progress, by at most three times the
longest such transfer. The fetch limit starts at 256 KiB and doubles, so the first records arrive early.
Both commands finish at 300 kbit/s to 10 Mbit/s, and still exit with 1 about `--timeout` after a total outage begins.

**Cost and limits:** Leaving a node that falls silent within a long transfer takes up to 20 s instead of 10 s. As in 0.3.0, `produce`
buffers up to 64 MiB: a failure leaves those lines with an unknown outcome, and the first interrupt waits until they are sent.
The load took 25 s at 10 Mbit/s, against 3 s with 0.3.0, until `produce` [compressed again](bug-produce-uncompressed-on-slow-link.md).

**Tests:** `TestProduceAndConsumeCrossAVerySlowLink`, `TestEndlessRetriesOverASlowLinkTimeOut`, `TestStalledTransferTimesOut`,
`TestProgressDoesNotUndoACancellation`.

**Second cause:** Below about 40 kbit/s for each node, `produce` still exited with 1. Linux accepts writes in steps of up to 64 KiB, which then take longer than the idle timeout.

**Second fix:** Bytes of a backlog that the TCP peer acknowledges count as progress too. At 16 kbit/s, 400 KB failed after 32 s before, and now arrive in 228 s (one run each).
A proxy acknowledges early and macOS has no such counter, so the earlier limit stays there. `TestWriteOutlastsTheSendBufferOfAVerySlowLink` shows it.
