package recovery

import (
	"path"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
)

// tickLostRevocations searches each displaced replica of the metadata group for lost revocations, once per process.
func (s *Service) tickLostRevocations() {
	if s.isRepeatingRevocations || !s.IsDue(QuarantineInterval/10, 0) || !s.Metadata.IsCatalogFresh() {
		return
	}
	for _, directory := range s.ListDisplacedReplicas() {
		if id, _, _ := datadir.ParseStoreName(path.Base(directory)); id != ids.MetadataGroup || slices.Contains(s.searchedCatalogs, directory) {
			continue
		}
		s.isRepeatingRevocations = true
		s.Metadata.RepeatRevocations(func(visit func([]byte) error) error { return ReadDisplaced(s.FS, directory, visit) }, func(err error) {
			if err != nil {
				s.Logger.Warn("could not repeat the revocations of a displaced catalog; will retry", "directory", directory, "error", err)
				s.Loop.After(QuarantineInterval, func() { s.isRepeatingRevocations = false })
			} else {
				s.isRepeatingRevocations, s.searchedCatalogs = false, append(s.searchedCatalogs, directory)
			}
		})
		return
	}
}
