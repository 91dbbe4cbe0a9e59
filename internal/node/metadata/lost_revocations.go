package metadata

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/reads"
	"pacelog/internal/raft"
)

// A replica that a recovery of the metadata group has displaced may hold revocations that the recovered log lacks. Of
// two records with one key, that with the higher term and offset is the later: a recovery skips the lost terms. A
// revocation is therefore repeated once, and never overrides a change from after the recovery.

const repeatedRevocationTimeout = 10 * time.Second

type lostRevocation struct {
	position raft.LogEnd // the record's term and offset
	command  *controller.Command
}

// lostRevocations is indexed by record key.
type lostRevocations map[string]lostRevocation

func visitPositionedRecords(batches []byte, visit func(record *batch.Record, position raft.LogEnd)) error {
	for data := range batch.Split(batches) {
		if err := data.VisitRecords(func(record *batch.Record) bool {
			visit(record, raft.LogEnd{Term: uint64(data.GetLeaderEpoch()), Index: uint64(record.Offset)})
			return true
		}); err != nil {
			return err
		}
	}
	return nil
}

// RepeatRevocations commits the deletions of users and ACLs, and the password changes, that only a displaced replica of
// the metadata group has. readDisplaced yields its batches in offset order, and may block.
func (s *Service) RepeatRevocations(readDisplaced func(visit func(batches []byte) error) error, done func(error)) {
	catalog, lost := s.GetCatalog(), lostRevocations{}
	var err error
	s.Loop.Go(func() {
		err = readDisplaced(func(batches []byte) error {
			return visitPositionedRecords(batches, func(record *batch.Record, position raft.LogEnd) {
				if command := catalog.PlanRepeatedRevocation(string(record.Key), record.Value); command != nil {
					lost[string(record.Key)] = lostRevocation{position, command}
				} else {
					delete(lost, string(record.Key))
				}
			})
		})
	}, func() {
		if err != nil {
			done(err)
		} else {
			s.repeatNextRevocation(lost, slices.Sorted(maps.Keys(lost)), 0, done)
		}
	})
}

// repeatNextRevocation reads the current log from offset to its end before each command, to drop superseded revocations.
func (s *Service) repeatNextRevocation(lost lostRevocations, keys []string, offset int64, done func(error)) {
	continueAt := func(nextOffset int64, err error) {
		if err != nil {
			done(err)
		} else {
			s.repeatNextRevocation(lost, keys, nextOffset, done)
		}
	}
	for len(keys) > 0 && lost[keys[0]].command == nil {
		keys = keys[1:]
	}
	switch {
	case len(keys) == 0:
		done(nil)
	case s.IsStopped() || !s.isFollowingLeader():
		done(nodeerr.ErrUnavailable)
	case offset == 0 || offset < s.reader.offset:
		s.readCatalogLog(offset, 0, func(part *reads.GroupRead, _ bool) {
			if part == nil {
				done(nodeerr.ErrUnavailable)
				return
			}
			var err error
			s.Loop.Go(func() { err = lost.dropSuperseded(bytes.Join(part.Chunks, nil)) }, func() { continueAt(part.NextOffset, err) })
		})
	default:
		command := lost[keys[0]].command
		delete(lost, keys[0])
		s.Logger.Warn("repeating a revocation that a recovery of the metadata group has lost", "key", keys[0])
		s.Execute(*command, repeatedRevocationTimeout, func(err error) { continueAt(offset, err) })
	}
}

func (l lostRevocations) dropSuperseded(batches []byte) error {
	return visitPositionedRecords(batches, func(record *batch.Record, position raft.LogEnd) {
		if !l[string(record.Key)].position.IsAfter(position) {
			delete(l, string(record.Key))
		}
	})
}
