package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

func TestDeletionCountsEachSideOfAJointMembership(t *testing.T) {
	m := newModel(t, 1, 1, 1, 1)
	m.createTopic("events", 1, 3)
	view := m.getView()
	view.GetGroup = func(ids.Group) GroupView {
		return GroupView{Leader: 3, Voters: []ids.Node{1, 2, 3, 4}, IsChanging: true, Membership: &raft.Membership{Members: []raft.Member{
			{Node: 1, IsVoter: true, WasVoter: true}, {Node: 2, IsVoter: true, WasVoter: true}, {Node: 3, WasVoter: true}, {Node: 4, IsVoter: true},
		}}}
	}
	require.Subset(t, NewDeletion(m.catalog, view, "events").VoterSets, [][]ids.Node{{1, 2, 3}, {1, 2, 4}})
}

func TestNameReleaseIsRecordedBeforeFinalization(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("events", 1, 3)
	m.runCommand(Command{DeleteTopic: &DeleteTopic{Name: "events"}})
	m.catalog.ClusterVersion = version.Cluster2
	m.apply(PlanNameRelease(m.catalog, *m.catalog.FindDeletion("events"), time.UnixMilli(7)))
	require.EqualValues(t, 7, m.catalog.GetNameReleaseTime("events"))
}

func TestListChangeAppliesToThePresentValue(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("events", 1, 3)
	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "events", SetConfig: map[string]string{CleanupPolicySetting: "compact"}}})
	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "events", ListChanges: []ListChange{{Name: CleanupPolicySetting, Items: "delete"}}}})
	require.Equal(t, "compact,delete", m.catalog.Topics["events"].GetCleanupPolicy())
}

func TestReplacedConfigKeepsTheImpliedPolicy(t *testing.T) {
	m, config := newModel(t, 1, 1, 1), map[string]string{CompactionRetainBytesSetting: "1000000"}
	m.runCommand(Command{CreateTopic: &CreateTopic{Name: "events", GroupCount: 1, ReplicaCount: 3, Config: config}})
	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "events", SetConfig: config, ReplaceConfig: true}})
	require.Equal(t, "compact", m.catalog.Topics["events"].GetCleanupPolicy())
}

func TestCommandOfARevokedCertificateIsRefused(t *testing.T) {
	m := newModel(t, 1)
	m.setSetting(AdminCertificateCutoffSetting, "2026-01-01T00:00:00Z")
	cutoff := m.catalog.Settings.AdminCertificateCutoff
	require.Nil(t, m.catalog.AuthorizeCommand(&Command{Caller: &Caller{CertificateStart: cutoff}}))
	require.NotNil(t, m.catalog.AuthorizeCommand(&Command{Caller: &Caller{CertificateStart: cutoff.Add(-time.Second)}}))
}

func TestOldAnnouncementOfAMovingGroupVacatesNoNode(t *testing.T) {
	m := newModel(t, 1, 1, 1, 1, 1)
	m.createTopic("events", 1, 3)
	group := m.catalog.Groups[m.catalog.Topics["events"].Groups[0]]
	l := &layout{groups: []*placedGroup{{Group: group, view: GroupView{Leader: ids.NoNode, Voters: group.Voters}}}}
	leaving := &server{Node: &Node{ID: 9}}
	require.True(t, l.isVacated(leaving))
	l.groups[0].view.Voters = group.Voters[:1]
	require.False(t, l.isVacated(leaving))
}

func TestReplacedConfigStartsNoCompaction(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("events", 1, 3)
	config := map[string]string{CompactionRetainBytesSetting: "1000000"}
	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "events", SetConfig: config, ReplaceConfig: true}})
	require.Equal(t, "delete", m.catalog.Topics["events"].GetCleanupPolicy())
}
