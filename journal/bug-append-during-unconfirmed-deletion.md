# Appends during an unconfirmed deletion are discarded

**Found by:** the developers, who documented it; a model that had not written the code, reproduced it.

**Symptom:** Two cut-off voters acknowledged appends for 20 s after the other nodes had begun to answer 404 for the
topic.

**Cause:** The topic counted as absent from the commit of its deletion, not from the confirmation.

**Fix:** Partial. Until the confirmation, a lookup of the name fails without saying that the topic is absent, so these
appends precede the end of the deletion. Voters also learn of it from any peer. Lists of topics omit it already, and a
majority without any informed peer still acknowledges appends that the deletion then removes: it cannot tell the
deletion from an outage of the metadata group, during which it must commit.

**Cost:** Clients of that name retry until the deletion is confirmed.

**Test:** `TestTopicIsNotAbsentBeforeItsDeletionIsConfirmed`. `TestUnconfirmedDeletionDiscardsNoLaterAppend` is an
expected failure.
