package vfs

// NewSplitFS returns inner with each large read and write divided into equal consecutive operations, between which
// the device can serve the WAL. A file keeps the limit that getMaxBytes returned when it was opened; 0 is no limit.
func NewSplitFS(inner FS, getMaxBytes func() int) FS { return splitFS{inner, getMaxBytes} }

type splitFS struct {
	FS
	getMaxBytes func() int
}

func (f splitFS) Open(path string, mode Mode) (File, error) {
	file, err := f.FS.Open(path, mode)
	if maxBytes := f.getMaxBytes(); err == nil && maxBytes > 0 && mode&SyncWrites == 0 {
		return splitFile{file, maxBytes}, nil
	}
	return file, err
}

func (f splitFS) LocateBeside(name, neighbor string) (FS, string) {
	return LocateBeside(f.FS, name, neighbor)
}

type splitFile struct {
	File
	maxBytes int
}

func (f splitFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.transferParts(buffer, offset, f.File.ReadAt)
}

func (f splitFile) WriteAt(buffer []byte, offset int64) (int, error) {
	return f.transferParts(buffer, offset, f.File.WriteAt)
}

func (f splitFile) transferParts(buffer []byte, offset int64, transfer func([]byte, int64) (int, error)) (int, error) {
	partCount := max((len(buffer)+f.maxBytes-1)/f.maxBytes, 1)
	partBytes := AlignUp((len(buffer) + partCount - 1) / partCount)
	for start := 0; start < len(buffer); start += partBytes {
		if byteCount, err := transfer(buffer[start:min(start+partBytes, len(buffer))], offset+int64(start)); err != nil {
			return start + byteCount, err
		}
	}
	return len(buffer), nil
}
