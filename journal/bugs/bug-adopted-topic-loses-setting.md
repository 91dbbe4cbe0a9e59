# An adopted topic took an old retention from a later recovery

**Found by.** A model that read the code of recovery.

**How it showed.** In a test, a second metadata recovery replaced `retention.ms=-1` by 1000.

**Cause.** Adopted groups were always exempt from [keeping lost settings](bug-settings-after-metadata-recovery.md).

**Fix.** The exemption covers only settings from the generation that created the group.

**Cost.** A topic that is adopted twice keeps its earlier limits, where they are higher, until they are set again.

**Test.** `TestAdoptedTopicKeepsASettingThatALaterRecoveryLoses`.
