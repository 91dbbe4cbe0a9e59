package producerstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/wire"
)

// ErrRunUnavailable means that a run was merged into another, or could not be read.
var ErrRunUnavailable = errors.New("the file of producer state was replaced or is unreadable")

// RunFile describes a run to a backup. The content of a name never changes.
type RunFile struct {
	Name      string `json:"name"`
	SizeBytes int64  `json:"size_bytes"`
}

// ListRunFiles returns the runs, the newest first, because that is the next to be merged away.
func (s *Store) ListRunFiles() (files []RunFile) {
	for _, held := range slices.Backward(s.runs) {
		files = append(files, RunFile{held.formatName(), held.blockCount * blockBytes})
	}
	return files
}

// ListBackupFiles calls done with ListRunFiles, and whether they leave no gap at that time. If the disk has no space to fill
// the gaps, it adds runs of the sources, which ReadRunFile then passes on.
func (s *Store) ListBackupFiles(done func(files []RunFile, isComplete bool)) {
	if !s.HasGaps() || !s.isLoaded || s.host.HasDiskSpace() {
		done(s.ListRunFiles(), !s.HasGaps())
		return
	}
	s.listSourceFiles(nil, nil, done)
}

// listSourceFiles adds runs of the sources to files until covered, their sorted ranges, includes every gap.
func (s *Store) listSourceFiles(files []RunFile, covered []segment.Range, done func([]RunFile, bool)) {
	missing := segment.SubtractRanges(s.gaps, covered)
	if len(missing) == 0 || s.isClosed {
		done(append(s.ListRunFiles(), files...), !s.isClosed)
		return
	}
	var found header
	s.askSources(s.host.ListSources(), encodeChunkRequest(0, runID{}, missing[:1]), func(id runID, blocks []byte) bool {
		var err error
		found, err = id.decodeHeader(blocks)
		return err == nil && id.Start < missing[0].End && missing[0].Start < id.End
	}, func(isAccepted bool) {
		if !isAccepted {
			done(nil, false)
			return
		}
		covered = append(segment.SubtractRanges(covered, []segment.Range{found.Range}), found.Range)
		slices.SortFunc(covered, func(a, b segment.Range) int { return cmp.Compare(a.Start, b.Start) })
		s.listSourceFiles(append(files, RunFile{found.formatName(), found.blockCount * blockBytes}), covered, done)
	})
}

// askSources sends request to each of sources in turn, until acceptChunk takes a reply.
func (s *Store) askSources(sources []Source, request []byte, acceptChunk func(id runID, blocks []byte) bool, done func(isAccepted bool)) {
	if len(sources) == 0 || s.isClosed {
		done(false)
		return
	}
	sources[0](request, func(reply []byte) {
		r := wire.Reader{Buffer: reply}
		if id := decodeRunID(&r); len(r.Buffer) > 0 && acceptChunk(id, r.Buffer) {
			done(true)
		} else {
			s.askSources(sources[1:], request, acceptChunk, done)
		}
	})
}

// ReadRunFile calls done with the next verified part of a run from position, which is a multiple of vfs.Alignment.
func (s *Store) ReadRunFile(name string, position int64, done func([]byte, error)) {
	id, isRun := parseName(name)
	if !isRun || position%blockBytes != 0 {
		done(nil, fmt.Errorf("invalid producer file %.100q or position %d", name, position))
		return
	}
	sources := []Source{s.ServeChunk}
	if s.HasGaps() && s.isLoaded && !s.isClosed {
		sources = append(sources, s.host.ListSources()...)
	}
	var part []byte
	s.askSources(sources, encodeChunkRequest(position/blockBytes, id, nil), func(servedID runID, blocks []byte) bool {
		part = slices.Clone(blocks) // a peer's frame is reused
		return servedID == id
	}, func(isAccepted bool) {
		if isAccepted {
			done(part, nil)
		} else {
			done(nil, ErrRunUnavailable)
		}
	})
}

// WriteRunFile stores the next part of a run from a backup. The last part makes the run durable and closes its gap.
func (s *Store) WriteRunFile(name string, position int64, content []byte, done func(error)) {
	id, isRun := parseName(name)
	switch {
	case !isRun || position < 0 || position%blockBytes != 0 || len(content) == 0:
		done(fmt.Errorf("invalid producer file %.100q, position %d or size %d", name, position, len(content)))
		return
	case !s.isLoaded || s.isClosed || slices.Contains(s.obsoleteNames, name) || slices.Contains(s.obsoleteNames, name+temporarySuffix):
		done(ErrLoading)
		return
	case slices.Equal(id.Subtract(s.gaps), id.Subtract(nil)):
		done(nil)
		return
	}
	var completed *run
	s.host.SubmitJob(s.newJob(iosched.BackfillWrite, len(content), func(d *directory) (err error) {
		completed, err = d.writeRunPart(id, position, content)
		return err
	}, func(err error) {
		if err == nil && completed != nil && !s.isClosed {
			// A repeated request must not make the file obsolete under its own name.
			s.runs = slices.DeleteFunc(s.runs, func(held *run) bool {
				if held.runID == id {
					completed = held
				}
				return held.runID == id
			})
			s.addRun(completed)
			s.refreshGaps()
			s.host.HandleChange()
		}
		done(err)
	}))
}

// writeRunPart returns the run once it is whole.
func (d *directory) writeRunPart(id runID, position int64, content []byte) (*run, error) {
	for start := 0; start < len(content); start += blockBytes {
		if _, err := id.decodeBlock(content[start:], (position+int64(start))/blockBytes); err != nil {
			return nil, err
		}
	}
	var completed *run
	if err := d.extendFile(id, func(file vfs.File) (bool, error) {
		h, err := d.extendRun(file, id, position, content)
		if err == nil && position+int64(len(content)) == h.blockCount*blockBytes {
			completed = &run{header: h}
		}
		return completed != nil, err
	}); err != nil {
		return nil, err
	}
	return completed, nil
}

func (d *directory) extendRun(file vfs.File, id runID, position int64, content []byte) (header, error) {
	size, err := file.GetSize()
	if err != nil {
		return header{}, err
	}
	if size < position { // a restart has deleted the earlier parts
		return header{}, ErrRunUnavailable
	}
	buffer := vfs.NewBuffer(len(content))
	copy(buffer, content)
	d.usage.Add(vfs.Usage{WrittenBytes: int64(len(buffer)), ReadBytes: blockBytes})
	if _, err := file.WriteAt(buffer, position); err != nil {
		return header{}, err
	}
	if _, err := file.ReadAt(buffer[:blockBytes], 0); err != nil {
		return header{}, err
	}
	return id.decodeHeader(buffer)
}
