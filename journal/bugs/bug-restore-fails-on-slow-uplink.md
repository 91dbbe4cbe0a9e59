# A restore over a slow uplink never finished

**Found by:** a model that had not written the code, testing backups.

**Symptom:** At 5 Mbit/s, every run failed after 30 s with "invalid request body".

**Cause:** The admin API allowed 30 s for a whole body, and reported that timeout as final. A whole response had 30 minutes.

**Fix:** Only a stall ends an upload, with a retriable error, and each 64 KiB of a response renew its deadline.

At 2 Mbit/s that was not enough: five uploads held a node's memory until a sixth had exhausted `--timeout`. A refused upload is now
repeated once the others have ended. The command line also limits its unsent bytes, so that its stall timeout follows the link.

**Cost:** Uploads pause while a refused one is repeated. A slow admin upload holds its memory for longer.

**Test:** `TestOnlyAPauseEndsAnAdminUpload`, `TestAdminDownloadMayExceedTheAdminTimeout`, `TestStalledBodyIsRetriable`,
`TestUploadOutlastsSlowOnesThatHoldTheNodesMemory`.
