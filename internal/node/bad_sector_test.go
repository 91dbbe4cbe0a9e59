package node

import (
	"log/slog"
	"math/rand/v2"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
)

const badSectorPosition = 6 << 20

// badSectorFS fails the reads of one position in the segments.
type badSectorFS struct{ vfs.FS }

type badSectorFile struct{ vfs.File }

func (f badSectorFS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	file, err := f.FS.Open(name, mode)
	if err == nil && path.Ext(name) == ".seg" {
		file = badSectorFile{file}
	}
	return file, err
}

func (f badSectorFile) ReadAt(buffer []byte, position int64) (int, error) {
	if position <= badSectorPosition && badSectorPosition < position+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, position)
}

func TestReadOfABadSectorIsLoggedAndRepairedWithoutTheSweep(t *testing.T) {
	t.Parallel()
	s := newScenarioWithMemory(t, 64<<20)
	s.appendIncompressible(s.leader, 250)
	s.runFor(35 * time.Second)
	m, config := s.third, s.third.node.process.Config
	s.cutPower(m)
	var output strings.Builder
	var err error
	m.loop = s.scheduler.NewLoop()
	m.node, err = Open(config, Environment{
		Loop: m.loop, FS: badSectorFS{m.fs}, Network: m, Random: rand.New(rand.NewPCG(7, 7)),
		Logger: slog.New(slog.NewTextHandler(&output, nil)),
	})
	require.NoError(t, err)
	*accessField[bool](&m.node.scrubber, "isBusy") = true
	s.runFor(35 * time.Second)
	readLog := func() (err error) {
		for offset := int64(0); err == nil && offset < m.getGroup().GetState().NextOffset; {
			request := &ReadRequest{
				Consistency: Local, MaxBytes: 1 << 20,
				Groups: []GroupRead{{Group: testGroup, Offset: offset, MaxBytes: 1 << 20, Term: NoTerm}},
			}
			err = s.awaitError(t, func(done func(error)) {
				request.Done = func() { done(request.Groups[0].Err) }
				m.node.Read(request)
			})
			offset = request.Groups[0].NextOffset
		}
		return err
	}
	require.ErrorIs(t, readLog(), ErrUnavailable)
	s.runFor(10 * time.Second)
	require.NoError(t, readLog())
	require.Equal(t, 1, strings.Count(output.String(), "could not read a segment"))
}
