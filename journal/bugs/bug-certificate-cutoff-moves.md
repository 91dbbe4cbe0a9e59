# The certificate cutoff fell, or revoked the only administrator

**Found by** a model that had not written the code, testing rights and revocations.

**Symptom.** `cert revoke` with a user's older certificate made a revoked admin certificate valid. A restore with `--credentials keep` revoked the admin certificate of a standby cluster whose own authority was older than the backup's cutoff.

**Cause.** The cutoff was an ordinary setting: any value replaced it, and a restore copied it.

**Fix.** It only rises, which the receiving node checks too, for a leader of release 0.5.0. `cert revoke` needs an admin certificate. A restore takes the backup's cutoff up to the start of the caller's certificate, and never below the cluster's own.
A user shows no such certificate, so the last step of its restore is refused if it would raise the cutoff; the admin certificate can repeat it.

**Rejected.** Dropping the backup's cutoff: a cluster with the same authority would accept every revoked certificate. A backup does not name its authority, so the caller's certificate is the only evidence.

**Cost.** A mistaken cutoff cannot be unset; `cert create` issues a certificate above it. A restore that is run with a revoked certificate keeps that one and the later ones valid.

**Tests.** `TestCertRevokeRefusesAUserCertificate`, `TestCertificateCutoffOnlyRises`, `TestRestoreByAUserRaisesNoCutoff`, `TestRestoreKeepsTheCallersCertificateAndTheLaterCutoff`.
