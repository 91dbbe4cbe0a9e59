# A cut-off rack gives a new user a fatal error

**Found by:** a model that had not written the code, testing clients and connectors.

**Symptom:** Java producers failed with `SaslAuthenticationException` or `TopicAuthorizationException` after the majority
had added their user or right.

**Cause:** The rack denied them by its old catalog, and clients take a denial for final.

**Fix:** A minority with silent peers and no metadata leader resets a Kafka connection instead of denying a login, or a user who has no right yet.
A connection that has sent with `acks=0` is still denied, because a reset would discard its input uncounted.

**Failed attempt:** Resetting at every denial. Clients name all their topics in one Metadata request, so one forbidden topic stopped a producer's others, as
another such model showed. A user who already has some right therefore still gets a final denial of a new one.

**Cost:** In that state a wrong password looks like a network fault.

**Test:** `TestCutOffRackGivesNoFinalDenial`, `TestCutOffRackAnswersThePermittedTopicsOfARequest`. `TestCutOffRackGivesNoFinalDenialOfAFurtherRight` is an expected failure.
