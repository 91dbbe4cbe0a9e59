package wal

import "pacelog/internal/storage/vfs"

// readAroundBadPages fills extent, with a wrong checksum in place of each bad page, so that recovery treats it as any
// other damage. It reports false if no page is bad, or if the error may be one of the whole file.
func (r *reader) readAroundBadPages(fileNumber int, extent []byte, offset int64) (hasBadPage bool) {
	for ; len(extent) > 0; extent, offset = extent[pageBytes:], offset+pageBytes {
		page := extent[:pageBytes]
		if readPage(r.ring.files[fileNumber], page, offset) == nil {
			continue
		}
		if !r.isBadPage(fileNumber, page, offset) {
			return false
		}
		for index := range page {
			page[index] = 0xff
		}
		hasBadPage = true
	}
	return hasBadPage
}

func (r *reader) isBadPage(fileNumber int, buffer []byte, offset int64) bool {
	return vfs.IsBadSector(func() error { return readPage(r.ring.files[fileNumber], buffer, offset) },
		func() error { return vfs.ReadNearbyPage(r.ring.fs, r.ring.getFilePath(fileNumber)) })
}

func readPage(file vfs.File, buffer []byte, offset int64) error {
	_, err := file.ReadAt(buffer, offset)
	return err
}

func (r *ring) hasBadManifestPage() bool {
	return vfs.IsBadSector(r.readManifest, func() error { return vfs.ReadNearbyPage(r.fs, r.getManifestPath()) })
}
