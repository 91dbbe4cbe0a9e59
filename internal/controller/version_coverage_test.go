package controller

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

// unversionedMembers says why a member of Command needs no version.
var unversionedMembers = map[string]string{
	"ValidateOnly": "an option", "Caller": "an option", "Version": "an option", "KeepsRecords": "an option",
	"Connection": "an option", "HandleVersion": "an option", "IsAbandoned": "an option",

	"RegisterNode":     "a node repeats it until the catalog has its present registration",
	"ReplaceProcess":   "it names the process that it replaces",
	"RecordRecovery":   "it names the recovery that it replaces",
	"OfferDecoySecret": "only the first has an effect",
	"FinalizeUpgrade":  "the cluster version only rises",
	"DeleteForgotten":  "it takes only groups that no topic has, and their IDs are never reused",
}

// newPopulatedCatalog has users with ACLs, a deleted topic, a second node and a running restore.
func newPopulatedCatalog(t *testing.T) *versionedCatalog {
	c := newVersionedCatalog(t)
	c.runCommand(Command{CreateTopic: &CreateTopic{Name: "deleted", GroupCount: 1, ReplicaCount: 1}})
	c.runCommand(Command{DeleteTopic: &DeleteTopic{Name: "deleted", IsUndoable: true}})
	c.appendRecords(PlanNameRelease(c.Catalog, *c.FindDeletion("deleted"), time.Unix(0, 0))...)
	c.runCommand(Command{RegisterNode: &Node{ID: 2, Incarnation: 7, Rack: "b", PeerAddress: "b:1", KafkaAddress: "b:2", HTTPAddress: "b:3"}})
	c.runCommand(Command{ChangeACLs: &ChangeACLs{ACLs: []ACL{{User: "clerk", Right: Produce}, {User: "other", Right: Produce}, {User: "truck-*", Right: Produce}}}})
	c.appendRecords(newRestoreRecord(c.SettingOverrides, RestoreState{BackupID: "backup"}))
	return c
}

// listSampleCommands returns commands for a newPopulatedCatalog.
func listSampleCommands(t *testing.T) []Command {
	user := newTestUsers(t, 1)[0]
	grant, quota := ACL{User: "clerk", Right: Consume}, Quota{Entity: QuotaEntity{User: QuotaName{Name: "clerk"}}, Rates: map[Direction]float64{Produced: 1}}
	return []Command{
		{CreateTopic: &CreateTopic{Name: "added", GroupCount: 1, ReplicaCount: 1}},
		{AlterTopic: &AlterTopic{Name: "events", GroupCount: 2}},
		{DeleteTopic: &DeleteTopic{Name: "events"}},
		{Reassign: &Reassign{Name: "events"}},
		{UndeleteTopic: &DeletedTopic{Name: "deleted"}},
		{PurgeTopic: &DeletedTopic{Name: "deleted"}},
		{AdoptTopic: &AdoptTopic{CreateTopic: CreateTopic{Name: "adopted"}}},
		{SetNodeState: &SetNodeState{Nodes: []ids.Node{2}, State: NodeDrained}},
		{AlterSettings: &AlterSettings{Set: map[string]string{MaintenanceSetting: "true"}}},
		{PutUsers: &PutUsers{Users: []User{user}, Mode: PutUpsert}},
		{DeleteUser: &DeleteUser{Name: "clerk"}},
		{AddACL: &grant},
		{RemoveACL: &ACL{User: "truck-*", Right: Produce}},
		{ChangeACLs: &ChangeACLs{ACLs: []ACL{grant, {User: "added", Right: Consume}}}},
		{ChangeACLs: &ChangeACLs{IsRemoval: true, ACLs: ACL{User: "clerk", Right: Produce}.ListTypedParts()[:1]}},
		{AlterCredentials: &AlterCredentials{Name: "clerk", SHA256: &user.SHA256}},
		{AlterQuotas: []Quota{quota}},
		{RevokeAll: &struct{}{}, Caller: &Caller{CertificateStart: time.Unix(1e9, 0)}},
		{Restore: &RestoreStep{BackupID: "backup", Users: []User{user}}},
		{Restore: &RestoreStep{BackupID: "backup", ACLs: []ACL{grant}}},
		{Restore: &RestoreStep{BackupID: "backup", Quotas: []Quota{quota}}},
		{Restore: &RestoreStep{BackupID: "backup", Finish: &FinishRestore{}}},
	}
}

func TestEveryCommandHasAVersionThatCoversAllThatItChanges(t *testing.T) {
	t.Parallel()
	isSampled := map[string]bool{}
	for _, command := range listSampleCommands(t) {
		for member, value := range reflect.ValueOf(command).Fields() {
			isSampled[member.Name] = isSampled[member.Name] || !value.IsZero()
		}
		c, description := newPopulatedCatalog(t), string(encodeJSON(command.GetRedacted()))
		expected := c.getCurrentVersion()
		view := newAllAliveView()
		view.NewRandom = func() uint64 { return 1000 }
		records, refusal := Plan(c.Catalog, view, command)
		if command.Reassign == nil && command.AdoptTopic == nil { // these samples are refused, and show only that they name their topic
			require.Nil(t, refusal, description)
			require.NotEmpty(t, records, description)
		}
		for _, record := range c.TouchEntities(&command, records) {
			kind, name, _ := strings.Cut(string(record.Key), "/")
			// The settings also hold the reserved names of deleted topics, which the topic's version covers, and a cutoff that only rises.
			isCovered := kind == kindSettings && (command.GetTopicName() != "" || command.RevokeAll != nil) ||
				kind == kindTopic && trimHiddenSuffix(name) == command.GetTopicName() && IsHiddenName(name)
			var named changeLog
			if named.addRecord(kind, name, &record); len(named.changes) == 0 || isCovered {
				continue
			}
			// Another command that has written the same record makes the version outdated.
			later := versionedCatalog{Catalog: new(*c.Catalog), endOffset: c.endOffset}
			later.changeLog.changes = append(c.changeLog.changes[:len(c.changeLog.changes):len(c.changeLog.changes)], entityChange{entity: named.changes[0].entity, offset: c.endOffset})
			later.endOffset++
			require.False(t, later.isCurrent(expected, command), "%s does not cover %s", description, record.Key)
		}
		c.appendRecords(c.TouchEntities(&command, nil)...)
		if command.AlterQuotas == nil && (command.Restore == nil || command.Restore.Quotas == nil) { // their plan always has a record
			require.False(t, c.isCurrent(expected, command), "%s can run after its repetition without an effect", description)
		}
	}
	for member := range reflect.TypeFor[Command]().Fields() {
		require.True(t, isSampled[member.Name] || unversionedMembers[member.Name] != "", "Command.%s needs a sample, or a reason to have no version", member.Name)
	}
}

func TestCommandOnAllUsersOrdersEveryUserEvenAnUnknownOne(t *testing.T) {
	t.Parallel()
	grant := Command{ChangeACLs: &ChangeACLs{ACLs: []ACL{{User: "unknown", Right: Consume}}}}
	for _, onAllUsers := range []Command{
		{RevokeAll: &struct{}{}, Caller: &Caller{CertificateStart: time.Unix(1e9, 0)}},
		{ChangeACLs: &ChangeACLs{IsRemoval: true, FiltersAllUsers: true}},
	} {
		for _, order := range [][2]Command{{grant, onAllUsers}, {onAllUsers, grant}} {
			c := newVersionedCatalog(t)
			expected := c.getCurrentVersion()
			c.runCommand(order[0])
			isRemovalAfterGrant := order[1].ChangeACLs != nil && order[1].ChangeACLs.IsRemoval // it would delete nothing of that user
			require.Equal(t, isRemovalAfterGrant, c.isCurrent(expected, order[1]))
			require.True(t, c.isCurrent(expected, Command{DeleteTopic: &DeleteTopic{Name: "events"}}))
		}
	}
}
