# A delayed command overrides one that a 0.3.0 leader answered (partly open)

**Found by:** a model that had not written the code, testing [delayed commands](bug-delayed-commands.md) during a rolling upgrade.

**Symptom:** `retention.ms=1000` waited on a cut-off node, and ran after later commands had changed and restored the setting, or had set its current
value. Its client was still connected and got the success, so the history is linearizable.

**Cause:** A metadata leader of release 0.3.0 issues no tickets, so the requesting node compared only the entity's state. That leader also
leaves no record of a command without an effect.

**Fix:** Under such a leader, the requesting node also refuses a delayed command on a topic, user or setting if a record since its arrival may name that entity.

**Cost:** Until the metadata leader is upgraded, a delayed command on a user or setting can get 503 after an unrelated one of its kind.

**Open:** Nothing shows another node that a 0.3.0 leader answered a command without an effect. Refusing every delayed command would fail those that wait through
the elections of an upgrade, so it was not tried. Node commands still compare only the state, because restarts in an upgrade write node records too.

**Test:** `TestRevertedChangeSupersedesUnderThePreviousRelease`, `TestUnrelatedCommandSupersedesNothingUnderThePreviousRelease`.
`TestCommandWithoutEffectSupersedesUnderThePreviousRelease` is an expected failure.
