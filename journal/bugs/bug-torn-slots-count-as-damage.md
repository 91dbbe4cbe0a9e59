# A power loss counted as a damaged header

**Found by** the simulator. No release had the bug: it came with [counting damaged headers](bug-damaged-header-uncounted.md).

**Symptom.** After a power loss, a healthy disk reported a damaged range, which fires an alert. Nothing was lost.

**Cause.** The rule assumed that a power loss before a file's first sync leaves one header slot blank. It can tear both.

**Fix.** A slot counts as written only if neither its first nor its last sector is blank. Damage that zeroes one of those stays uncounted.

**Test.** `TestTwoTornSlotsOfANewFileAreNoDamage`.
