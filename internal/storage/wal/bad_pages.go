package wal

import "pacelog/internal/storage/vfs"

// badPageAttemptCount failed reads of a page, each followed by a successful one elsewhere, indicate a bad sector.
const badPageAttemptCount = 8

// readAroundBadPages fills extent, with a wrong checksum in place of each bad page, so that recovery treats it as any
// other damage. It reports false if no page is bad, or if the error may be one of the whole file.
func (r *reader) readAroundBadPages(file vfs.File, extent []byte, offset int64) (hasBadPage bool) {
	for ; len(extent) > 0; extent, offset = extent[pageBytes:], offset+pageBytes {
		page := extent[:pageBytes]
		if _, err := file.ReadAt(page, offset); err == nil {
			continue
		}
		if !r.isBadPage(file, page, offset) {
			return false
		}
		for index := range page {
			page[index] = 0xff
		}
		hasBadPage = true
	}
	return hasBadPage
}

func (r *reader) isBadPage(file vfs.File, buffer []byte, offset int64) bool {
	otherOffset := (offset + vfs.AlignUp(r.ring.fileBytes/2)) % r.ring.fileBytes
	for range badPageAttemptCount {
		if _, err := file.ReadAt(buffer, offset); !vfs.IsMediaError(err) {
			return false
		}
		if _, err := file.ReadAt(buffer, otherOffset); err != nil {
			return false
		}
	}
	return true
}
