package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// versionedCatalog runs commands as the metadata leader does.
type versionedCatalog struct {
	*Catalog
	t         *testing.T
	endOffset int64
}

func newVersionedCatalog(t *testing.T) *versionedCatalog {
	c, seeds := &versionedCatalog{Catalog: NewCatalog(), t: t}, []Node{{ID: 1, Incarnation: 7}}
	c.appendRecords(PlanBootstrap(seeds, ChooseInitialVoters(seeds), version.NewestCluster)...)
	c.runCommand(Command{CreateTopic: &CreateTopic{Name: "events", GroupCount: 1, ReplicaCount: 1}})
	return c
}

func (c *versionedCatalog) appendRecords(records ...batch.Record) {
	for index := range records {
		records[index].Offset = c.endOffset
		c.endOffset++
	}
	var err error
	c.Catalog, err = c.Apply(records)
	require.NoError(c.t, err)
}

func (c *versionedCatalog) runCommand(command Command) {
	view := newAllAliveView()
	view.NewRandom = func() uint64 { return uint64(c.endOffset) }
	records, refusal := Plan(c.Catalog, view, command)
	require.True(c.t, refusal == nil || refusal.Code == CodeNotFound, "%v", refusal)
	c.appendRecords(c.TouchEntities(&command, records)...)
}

func (c *versionedCatalog) getCurrentVersion() Version { return c.GetVersion(0, c.endOffset) }

func (c *versionedCatalog) isCurrent(expected Version, command Command) bool {
	command.Version = &expected
	return c.CheckVersion(c.getCurrentVersion(), &command) == nil
}

func TestCommandWithoutEffectOutdatesOnlyItsOwnEntity(t *testing.T) {
	t.Parallel()
	commands := map[string]Command{
		"topic":        {AlterTopic: &AlterTopic{Name: "events"}},
		"absent topic": {DeleteTopic: &DeleteTopic{Name: "absent"}},
		"node":         {SetNodeState: &SetNodeState{Nodes: []ids.Node{1}, State: NodeActive}},
		"settings":     {AlterSettings: &AlterSettings{}},
		"absent user":  {DeleteUser: &DeleteUser{Name: "absent"}},
		"user prefix":  {RemoveACL: &ACL{User: "truck-*", Right: Produce}},
	}
	for name, command := range commands {
		c := newVersionedCatalog(t)
		before, export := c.getCurrentVersion(), encodeJSON(c.BuildExportWithoutUsers())
		c.runCommand(command)
		require.JSONEq(t, string(export), string(encodeJSON(c.BuildExportWithoutUsers())), name)
		require.True(t, c.isCurrent(c.getCurrentVersion(), command), name)
		for otherName, other := range commands {
			require.Equal(t, name != otherName, c.isCurrent(before, other), "%s after %s", otherName, name)
		}
	}
}

func TestVersionIsOutdatedIfTheLogCannotShowOtherwise(t *testing.T) {
	t.Parallel()
	deletion := Command{DeleteTopic: &DeleteTopic{Name: "events"}}
	for name, changeLog := range map[string]func(*versionedCatalog, *Version){
		"another cluster":  func(_ *versionedCatalog, v *Version) { v.Origin++ },
		"another recovery": func(_ *versionedCatalog, v *Version) { v.Generation++ },
		"future offset":    func(_ *versionedCatalog, v *Version) { v.Offset++ },
		"compacted record": func(c *versionedCatalog, _ *Version) {
			c.endOffset++
			c.runCommand(Command{AlterSettings: &AlterSettings{}})
		},
		"command without effect under release 0.4.0": func(c *versionedCatalog, _ *Version) {
			c.appendRecords(newRecord(kindNextGroup, "", encodeJSON(c.NextGroup)))
		},
		"evicted change": func(c *versionedCatalog, _ *Version) {
			records := []batch.Record{newTopicRecord(c.Topics["events"])}
			for index := range maxChangeCount {
				records = append(records, newRecord(kindTopic, fmt.Sprint(index), nil))
			}
			c.appendRecords(records...)
			require.Len(t, c.changeLog.changes, maxChangeCount)
		},
	} {
		c := newVersionedCatalog(t)
		expected := c.getCurrentVersion()
		c.runCommand(Command{CreateTopic: &CreateTopic{Name: "unrelated", GroupCount: 1, ReplicaCount: 1}})
		require.True(t, c.isCurrent(expected, deletion), name)
		expected = c.getCurrentVersion()
		changeLog(c, &expected)
		require.False(t, c.isCurrent(expected, deletion), name)
		require.True(t, c.isCurrent(c.getCurrentVersion(), deletion), name)
	}
}

func TestOnlyChangesThatCanDeleteRecordsNeedAVersion(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		policy, name, value string
		needsVersion        bool
	}{
		{"delete", "retention.ms", "1000", true},
		{"delete", "retention.ms", "0", true},
		{"delete", "retention.ms", "-1", false},
		{"delete", "retention.ms", "604800000", false},
		{"delete", "retention.ms", "604800001", false},
		{"delete", "retention.bytes", "1000000000", true},
		{"delete", "max.message.bytes", "100000", false},
		{"delete", CleanupPolicySetting, "compact", true},
		{"compact", CleanupPolicySetting, "delete", true},
		{"compact,delete", CleanupPolicySetting, "compact", false},
		{"compact", CompactionRetainBytesSetting, "0", true},
		{"compact", "delete.retention.ms", "1", true},
		{"compact", "retention.ms", "1000", true},
		{"delete", CompactionRetainBytesSetting, "0", true},
		{"compact", MaxCompactionLagSetting, "3600000", true},
		{"compact", MinCompactionLagSetting, "3600000", false},
	} {
		c := newVersionedCatalog(t)
		c.runCommand(Command{AlterTopic: &AlterTopic{Name: "events", SetConfig: map[string]string{CleanupPolicySetting: test.policy}}})
		command := Command{KeepsRecords: true, AlterTopic: &AlterTopic{Name: "events", SetConfig: map[string]string{test.name: test.value}}}
		require.Equal(t, test.needsVersion, c.CheckVersion(c.getCurrentVersion(), &command) != nil, "%+v", test)
	}
	c := newVersionedCatalog(t)
	c.runCommand(Command{AlterTopic: &AlterTopic{Name: "events", SetConfig: map[string]string{"retention.ms": "-1"}}})
	for _, command := range []Command{
		{AlterTopic: &AlterTopic{Name: "events", UnsetConfig: []string{"retention.ms"}}},
		{AlterTopic: &AlterTopic{Name: "events", ReplaceConfig: true}},
		{AlterTopic: &AlterTopic{Name: "events", ListChanges: []ListChange{{Name: CleanupPolicySetting, Items: "compact"}}}},
		{DeleteTopic: &DeleteTopic{Name: "events"}},
		{DeleteForgotten: &DeleteForgotten{}},
	} {
		command.KeepsRecords = true
		require.Equal(t, CodeVersionRequired, c.CheckVersion(c.getCurrentVersion(), &command).Code)
	}
}

func TestEntityTagHasOneSpelling(t *testing.T) {
	t.Parallel()
	expected := Version{Origin: 1<<63 + 10, Generation: 2, Offset: 345}
	parsed, isValid := ParseEntityTag(expected.FormatEntityTag())
	require.True(t, isValid)
	require.Equal(t, expected, parsed)
	for _, tag := range []string{``, `*`, `a-0-1`, `W/"a-0-1"`, `"a-0-1", "a-0-2"`, `"a-0"`, `"a-0-01"`} {
		_, isValid := ParseEntityTag(tag)
		require.False(t, isValid, tag)
	}
}
