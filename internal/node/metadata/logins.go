package metadata

import (
	"errors"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

// A node may have missed any revocation while it was down, so it admits no login until a metadata leader has confirmed
// its catalog. It keeps admitting them afterwards, also during an outage of the metadata group, while it has a loginLease.

const methodRecordStop = "node.record-stop"

// AreUsersCurrent reports that the node may admit logins: a metadata leader has confirmed the catalog since the
// process started, the catalog is not known to lag now, and the node's lease has not expired.
func (s *Service) AreUsersCurrent() bool {
	return s.isConfirmed.Load() && s.IsCatalogCurrent() && s.hasLoginLease()
}

// recordsProcess reports whether the catalog holds this node's start and stop; see controller.Process.
func (s *Service) recordsProcess() bool {
	return s.Config.HasAuthentication && s.GetCatalog().ClusterVersion >= version.Cluster5
}

// confirmStart gets the confirmation for AreUsersCurrent. A catalog with this process's record needs no other, because
// it holds every change that had committed before the start.
func (s *Service) confirmStart() {
	switch catalog := s.GetCatalog(); {
	case findPendingReset(s.Directory.GetIdentity().Lineage, catalog) != nil:
		s.isStartRecorded = false
		s.isConfirmed.Store(false)
	case s.isStartRecorded || s.IsStopped() || catalog.Nodes[s.Config.ID] == nil:
	case s.recordsProcess() && catalog.GetProcess(s.Config.ID).ID == s.processID:
		s.isStartRecorded = true
		s.markConfirmed()
	case s.isConfirmingStart || s.Indirect.GetClientGroupView(ids.MetadataGroup).Leader == ids.NoNode:
	case s.recordsProcess():
		s.isConfirmingStart = true
		s.executeCommand(s.encodeProcessCommand(false), s.Now()+commandTimeout, func(error) {
			s.Loop.After(commandRetryDelay, func() { s.isConfirmingStart = false })
		})
	case !s.isConfirmed.Load():
		s.isConfirmingStart = true
		s.ConfirmCatalog(func(isConfirmed, _ bool) {
			if s.isConfirmingStart = false; isConfirmed && !s.recordsProcess() && !s.IsStopped() {
				s.markConfirmed()
			}
		})
	}
}

// findPendingReset returns the last recovery whose reset of the credentials is incomplete in catalog, or nil. Meanwhile
// no node admits a login, and the metadata leader continues the reset.
func findPendingReset(lineage datadir.Lineage, catalog *controller.Catalog) (pending *datadir.Recovery) {
	for index, recovery := range lineage {
		if recovery.ResetCutoff != "" && recovery.Generation > catalog.ResetGeneration {
			pending = &lineage[index]
		}
	}
	return pending
}

func (s *Service) markConfirmed() {
	s.isConfirmed.Store(true)
	s.Routes.AdvanceTopologyVersion()
}

func (s *Service) encodeProcessCommand(isStopped bool) []byte {
	return rpc.EncodeJSON(controller.Command{ReplaceProcess: &controller.ReplaceProcess{
		Process: controller.Process{
			Node: s.Config.ID, ID: s.processID, IsStopped: isStopped, Generation: s.GetCatalogVersion().Generation,
		},
		PreviousID: s.GetCatalog().GetProcess(s.Config.ID).ID,
	}})
}

// AnnounceStop ends logins, and asks the other voters of the metadata group to record that, so that revocations need
// not wait for this node. The caller must stop the node in the same task.
func (s *Service) AnnounceStop() {
	s.isConfirmed.Store(false)
	if placement := s.GetCatalog().Groups[ids.MetadataGroup]; placement != nil && s.recordsProcess() && !s.IsStopped() {
		for _, voter := range placement.Voters {
			if voter != s.Config.ID {
				s.Calls.StartCall(voter, transport.Control, methodRecordStop, s.encodeProcessCommand(true), propagationCallTimeout, func(rpc.Result) {})
			}
		}
	}
}

func (s *Service) serveStop(payload []byte, reply func([]byte)) {
	s.recordStop(payload, s.Now()+commandTimeout)
	reply(nil)
}

// recordStop repeats the command through an election, which the stopped node cannot do.
func (s *Service) recordStop(payload []byte, deadline time.Duration) {
	s.executeCommand(payload, deadline, func(err error) {
		if errors.Is(err, nodeerr.ErrOutcomeUnknown) && s.Now() < deadline && !s.IsStopped() {
			s.Loop.After(commandRetryDelay, func() { s.recordStop(payload, deadline) })
		}
	})
}
