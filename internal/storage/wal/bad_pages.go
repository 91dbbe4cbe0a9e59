package wal

import "pacelog/internal/storage/vfs"

// readAroundBadPages fills extent, with a wrong checksum in place of each bad page, so that recovery treats it as any
// other damage. It reports false if no page is bad, or if the error may be one of the whole file.
func (r *reader) readAroundBadPages(file vfs.File, extent []byte, offset int64) (hasBadPage bool) {
	for ; len(extent) > 0; extent, offset = extent[pageBytes:], offset+pageBytes {
		page := extent[:pageBytes]
		if readPage(file, page, offset) == nil {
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
	return vfs.IsBadSector(func() error { return readPage(file, buffer, offset) }, func() error { return readPage(file, buffer, otherOffset) })
}

func readPage(file vfs.File, buffer []byte, offset int64) error {
	_, err := file.ReadAt(buffer, offset)
	return err
}

func (r *ring) hasBadManifestPage() bool {
	return vfs.IsBadSector(r.readManifest, func() error { return vfs.ReadNearbyPage(r.fs, r.getManifestPath()) })
}
