# `produce` blamed the address for a wrong password

**Found by:** a model that had not written the code, testing the front ends. No release has it.

**Symptom:** Without the metadata majority, a wrong password gave "cannot use the Kafka address ...; start a node".

**Cause:** A node whose users may be outdated resets the connection instead of refusing the login, so that clients retry.

**Fix:** If a connection ends during the login, `produce` and `consume` name the password and the metadata majority.

**Cost:** A node that crashes during the login gives the same message.

**Test:** `TestConnectionLossDuringLoginNamesThePassword`.
