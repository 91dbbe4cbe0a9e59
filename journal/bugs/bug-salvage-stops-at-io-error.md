# A recovery stopped at the first unreadable WAL sector

**Found by.** The project's own documents admitted it; a model that had not written the code then reproduced it.

**How it showed.** One sector that returned EIO lost the records around and after it.

**Cause.** The salvage reads 1 MiB at a time, and ended at any error.

**Fix.** A failed read is repeated page by page, and unreadable pages count as damage. The error is still reported, so a transient
one cannot shrink a copy between the plan and the recovery. The salvage ends after 1,024 such pages.

**Tests.** `TestUnreadablePageLosesOnlyItsPayload`.
