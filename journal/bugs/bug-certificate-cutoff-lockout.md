# A cutoff at the current time locks out new certificates

**Found by:** a model that had not written the code, reading it.

**Symptom:** `admin.certificates.valid.from` also revoked the certificates of the next hour.

**Cause:** Certificates are dated an hour back, and only a future cutoff was refused.

**Fix:** A cutoff within that hour is refused, unless the caller's own certificate survives it.

**Test:** `TestCertificateCutoffLocksNoNewCertificateOut`.
