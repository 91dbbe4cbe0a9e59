// Package wal is the write-ahead log that all groups of a node share.
package wal

import "pacelog/internal/storage/vfs"

// Log is a sequence of opaque payloads, numbered from 1. Its methods block, start no goroutine, and
// are called one at a time.
type Log struct{}

// Create makes an empty log in directory, durably. It may be repeated after a crash.
func Create(fs vfs.FS, directory string) error { panic("unimplemented") }

// Open calls replay for every payload from the latest durable release point on, in order. payload is
// valid during the call only. A torn last write is dropped. Damage to anything that was durable and
// not released, a missing file or directory included, returns vfs.ErrDamaged. Open works on a full disk.
func Open(fs vfs.FS, directory string, replay func(sequence uint64, payload []byte) error) (*Log, error) {
	panic("unimplemented")
}

// LastSequence returns the sequence of the last durable payload, or 0.
func (l *Log) LastSequence() uint64 { panic("unimplemented") }

// Append durably writes payload (up to 256 MiB) as LastSequence()+1. Once that write is durable,
// payloads below releaseBefore are no longer needed and their files are recycled. After an error the
// caller repeats the call with the same payload, and the log writes all of it again.
func (l *Log) Append(payload []byte, releaseBefore uint64) (vfs.Usage, error) { panic("unimplemented") }

// Close releases the files.
func (l *Log) Close() error { panic("unimplemented") }
