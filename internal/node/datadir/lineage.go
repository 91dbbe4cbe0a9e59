package datadir

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"slices"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/version"
)

// fenceFileName marks an incarnation's directory as fenced, even if the file is damaged. It holds a Fence.
const fenceFileName = "fenced"

// maxPreparedCount bounds Identity.PreparedRecoveries. Each failed recovery leaves one ID behind.
const maxPreparedCount = 16

// Recovery identifies one recovery of the metadata group.
type Recovery struct {
	ID string `json:"id"` // 128 random bits, in hexadecimal
	// Generation is that of the recovered metadata group. It was above that of every group on every participant.
	Generation uint64 `json:"generation"`
	// ResetCutoff, unless empty, demands a reset of the credentials, with this cutoff of the admin certificates.
	ResetCutoff string `json:"reset_cutoff,omitempty"`
	// CertificateStart is the NotBefore, in Unix seconds, of the admin certificate that has asked for the recovery. It is 0
	// for any other caller, and before version.Cluster6.
	CertificateStart int64 `json:"certificate_start,omitempty"`
}

// Lineage lists the recoveries of the metadata group, the oldest first. Only nodes with equal lineages work together.
type Lineage []Recovery

// IsBefore reports whether l is a proper prefix of other.
func (l Lineage) IsBefore(other Lineage) bool {
	return len(l) < len(other) && slices.Equal(l, other[:len(l)])
}

// GetGeneration returns that of the last recovery, or 0.
func (l Lineage) GetGeneration() uint64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].Generation
}

// Fence describes data that was absent from a recovery of the metadata group.
type Fence struct {
	// Generation is that of the first recovery that the data missed. It is 0 if the file is unreadable.
	Generation uint64 `json:"generation"`
}

// StorePreparedRecovery makes the node a participant of the recovery id. That has no effect unless the recovery commits.
func (d *Directory) StorePreparedRecovery(id string, done func(error)) {
	d.updateIdentity(func(stored *Identity) {
		kept := stored.PreparedRecoveries[max(0, len(stored.PreparedRecoveries)+1-maxPreparedCount):]
		stored.PreparedRecoveries = append(slices.Clone(kept), id)
	}, done)
}

// StoreRecovery appends recovery to the lineage. It fails unless StorePreparedRecovery has stored its ID since the
// lineage last changed.
func (d *Directory) StoreRecovery(recovery Recovery, done func(error)) {
	var refusal error
	d.updateIdentity(func(stored *Identity) {
		if !slices.Contains(stored.PreparedRecoveries, recovery.ID) {
			refusal = errors.New("another recovery of the metadata group has committed meanwhile")
			return
		}
		stored.Lineage, stored.PreparedRecoveries = append(slices.Clone(stored.Lineage), recovery), nil
	}, func(err error) { done(errors.Join(refusal, err)) })
}

// StoreFence has the next start fence all data of this node, and create an empty incarnation with lineage.
func (d *Directory) StoreFence(lineage Lineage, cause string, done func(error)) {
	fence := &Fence{Generation: lineage[len(d.identity.Lineage)].Generation}
	d.updateIdentity(func(stored *Identity) {
		stored.Format = max(stored.Format, version.Cluster5)
		stored.Lineage, stored.PreparedRecoveries, stored.Fence, stored.ResetCause = lineage, nil, fence, cause
	}, done)
}

// isSupersededBy orders the copies of a lost identity file. A fence that a successor has outlived is complete.
func (i *Identity) isSupersededBy(other *Identity) bool {
	return i.Lineage.IsBefore(other.Lineage) || slices.Equal(i.Lineage, other.Lineage) && i.Fence != nil && other.Fence == nil
}

// fenceIncarnations carries out Identity.Fence, which stays stored until a new incarnation exists. It blocks.
func (d *Directory) fenceIncarnations() error {
	if d.identity.Fence == nil {
		return nil
	}
	content, _ := json.Marshal(d.identity.Fence) // plain data
	directories, err := d.ListQuarantined(Identity{Bootstrap: d.identity.Bootstrap})
	for _, directory := range directories {
		err = errors.Join(err, d.writeCopies(vfs.SmallFile{Path: path.Join(directory, fenceFileName), Content: content}))
	}
	d.identity.Fence = nil
	return err
}

// readFence returns nil unless an incarnation's directory is fenced. It blocks.
func (d *Directory) readFence(directory string) (*Fence, error) {
	filePath := path.Join(directory, fenceFileName)
	content, err := vfs.ReadSmallFile(d.FS, filePath)
	var fence Fence
	if err == nil && json.Unmarshal(content, &fence) == nil {
		return &fence, nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		_, err = d.FS.GetFileID(filePath) // a failed open does not show that the file exists
	}
	switch {
	case err == nil:
		return &Fence{}, nil
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	}
	return nil, err
}

// FencedDirectory is an incarnation's directory that only an operator deletes.
type FencedDirectory struct {
	Path string
	Fence
}

// ListFenced blocks.
func (d *Directory) ListFenced() (fenced []FencedDirectory, err error) {
	directories, err := d.ListIncarnationDirectories()
	for _, directory := range directories {
		fence, fenceErr := d.readFence(directory)
		if err = errors.Join(err, fenceErr); fence != nil {
			fenced = append(fenced, FencedDirectory{directory, *fence})
		}
	}
	return fenced, err
}
