# A transactional ID that was used under a lone slow clock expires at once

**Found by** a model that had not written the code, testing the core with wrong clocks.

**Symptom.** One node of two started alone, 8 days behind, and a producer committed. Seconds after the clock was corrected and the peer had started, the producer got `INVALID_PRODUCER_ID_MAPPING`.

**Cause.** The ID's last use was dated by a clock that no peer had confirmed.

**Fix.** Such a use is stored with a time in the future, as for consumer groups. Once the clock is confirmed, the ID is dated when it is next in line to expire.

**Cost.** Such an ID can stay for up to 14 days instead of 7.

**Open.** A new coordinator judges the age of a transaction by the earlier of two clocks, so a slow one can delay its abort by up to another timeout. The later clock would abort live transactions instead.

**Test.** `TestIDThatWasUsedUnderAnUnconfirmedSlowClockExpiresOnlyAfterItsFullTime`.
