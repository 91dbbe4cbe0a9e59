package controller

import (
	"crypto/sha256"
	"crypto/sha512"
	"hash"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/xdg-go/scram"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

func TestCleanupPolicyDefaults(t *testing.T) {
	m := newModel(t, 1)
	create := func(name string, config map[string]string) *Topic {
		m.runCommand(Command{CreateTopic: &CreateTopic{Name: name, GroupCount: -1, ReplicaCount: -1, Config: config}})
		return m.catalog.Topics[name]
	}
	plain := create("plain", nil)
	require.Equal(t, TopicConfig{
		Delete: true, RetentionBytes: -1, RetentionMillis: (7 * 24 * time.Hour).Milliseconds(), CompactionRetainBytes: 2 << 30,
		DeleteRetentionMillis: (24 * time.Hour).Milliseconds(), MaxMessageBytes: batch.MaxBytes,
	}, plain.Config)
	require.Equal(t, 1, plain.ReplicaCount)
	require.Same(t, plain, m.catalog.GetTopicByID(plain.ID))

	implied := create("implied", map[string]string{"compaction.retain.bytes": "1000"})
	require.True(t, implied.Config.Compact && !implied.Config.Delete)
	require.Equal(t, "compact", implied.DescribeConfig()[0].Value)
	both := create("both", map[string]string{"cleanup.policy": "compact, delete", "compaction.retain.bytes": "1000"})
	require.True(t, both.Config.Compact && both.Config.Delete)

	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "implied", UnsetConfig: []string{"compaction.retain.bytes"}}})
	require.True(t, m.catalog.Topics["implied"].Config.Compact, "the implied policy is stored")
	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "both", ReplaceConfig: true}})
	require.Equal(t, plain.Config, m.catalog.Topics["both"].Config)
}

func TestRefusedCommandsChangeNothing(t *testing.T) {
	m := newModel(t, 3, 1, 1)
	m.createTopic("fleet", 4, 3)
	m.runCommand(Command{CreateTopic: &CreateTopic{Name: OffsetsTopic, GroupCount: 2, ReplicaCount: -1, IsInternal: true}})
	users := newTestUsers(t, 2)
	m.runCommand(Command{PutUsers: &PutUsers{Users: users[:1], Mode: PutCreate}})
	create := func(name string, groupCount, replicaCount int) Command {
		return Command{CreateTopic: &CreateTopic{Name: name, GroupCount: groupCount, ReplicaCount: replicaCount}}
	}
	configure := func(name, value string) Command {
		return Command{AlterTopic: &AlterTopic{Name: "fleet", SetConfig: map[string]string{name: value}}}
	}
	for _, test := range []struct {
		command Command
		code    ErrorCode
		text    string
	}{
		{Command{}, CodeInvalid, "empty"},
		{create("fleet", 1, 3), CodeExists, "fleet"},
		{create("../x", 1, 3), CodeInvalidTopic, "../x"},
		{create("..", 1, 3), CodeInvalidTopic, ".."},
		{create("x", 0, 3), CodeInvalidPartitions, "count 0"},
		{create("x", 1<<62, 3), CodeInvalidPartitions, "100000"},
		{create("x", 45000, 3), CodeInvalidPartitions, "per node"},
		{create("x", 1, 6), CodeInvalidReplicaCount, "count 6"},
		{create("x", 1, 5), CodeInvalidReplicaCount, "majority"},
		{configure("segment.bytes", "1GB"), CodeInvalidConfig, "segment.bytes"},
		{configure("retention.ms", "-2"), CodeInvalidConfig, "retention.ms"},
		{configure("cleanup.policy", ""), CodeInvalidConfig, "cleanup.policy"},
		{configure("message.timestamp.type", "Now"), CodeInvalidConfig, "CreateTime, LogAppendTime"},
		{configure("unclean.leader.election.enable", "true"), CodeInvalidConfig, "loses acknowledged records"},
		{configure("min.cleanable.dirty.ratio", "NaN"), CodeInvalidConfig, "from 0 to 1"},
		{configure("min.insync.replicas", "3"), CodeInvalidConfig, "2 of 3"},
		{Command{AlterTopic: &AlterTopic{Name: "fleet", UnsetConfig: []string{"retention"}}}, CodeInvalidConfig, "retention"},
		{Command{AlterTopic: &AlterTopic{Name: "fleet", GroupCount: 3}}, CodeInvalidPartitions, "shrink"},
		{Command{AlterTopic: &AlterTopic{Name: OffsetsTopic, GroupCount: 3}}, CodeInvalidTopic, "internal"},
		{Command{DeleteTopic: &DeleteTopic{Name: OffsetsTopic}}, CodeInvalidTopic, "internal"},
		{Command{DeleteTopic: &DeleteTopic{Name: "x"}}, CodeNotFound, "x"},
		{Command{DeleteTopic: &DeleteTopic{Name: "fleet", ID: [16]byte{1}}}, CodeNotFound, `"fleet" was not deleted: it has been created again`},
		{Command{AlterSettings: &AlterSettings{Set: map[string]string{"dead.node.timeout": "5"}}}, CodeInvalidConfig, "unit"},
		{Command{AlterSettings: &AlterSettings{Set: map[string]string{"timeout": "5s"}}}, CodeInvalidConfig, `"timeout"`},
		{Command{SetNodeState: &SetNodeState{Nodes: []ids.Node{1, 9}, State: NodeDrained}}, CodeNotFound, "node 9"},
		{Command{SetNodeState: &SetNodeState{Nodes: []ids.Node{1}, State: NodeDecommissioned}}, CodeInvalid, "state"},
		{Command{PutUsers: &PutUsers{Users: users, Mode: PutCreate}}, CodeExists, "truck-0"},
		{Command{PutUsers: &PutUsers{Users: users, Mode: PutRotate}}, CodeNotFound, "truck-1"},
		{Command{PutUsers: &PutUsers{Users: []User{{Name: "x"}}, Mode: PutUpsert}}, CodeInvalid, "SCRAM"},
		{Command{AddACL: &ACL{User: "x", Right: Produce}}, CodeNotFound, "x"},
		{Command{AddACL: &ACL{User: "*", Right: "write"}}, CodeInvalid, "write"},
		{Command{AddACL: &ACL{User: "*", Right: Produce, TopicPrefix: "*"}}, CodeInvalid, "wildcard"},
		{Command{RemoveACL: &ACL{User: "*", Right: Produce}}, CodeNotFound, "no ACL"},
	} {
		records, err := Plan(m.catalog, m.getView(), test.command)
		require.Empty(t, records)
		require.NotNil(t, err, "expected an error with %q", test.text)
		require.Equal(t, test.code, err.Code, err.Message)
		require.Contains(t, err.Message, test.text)
	}
}

func TestValidateOnlyAndRepeatedCommandsReturnNoRecords(t *testing.T) {
	m := newModel(t, 1)
	registered := newTestNode(1, formatRack(0))
	for _, command := range []Command{
		{ValidateOnly: true, CreateTopic: &CreateTopic{Name: "x", GroupCount: 1, ReplicaCount: 1}},
		{RegisterNode: &registered},
		{AlterSettings: &AlterSettings{Unset: []string{MaintenanceSetting}}},
	} {
		records, err := Plan(m.catalog, m.getView(), command)
		require.Nil(t, err)
		require.Empty(t, records)
	}
}

func TestCredentialsMatchAnIndependentImplementation(t *testing.T) {
	salt := []byte("0123456789abcdef")
	user, err := NewUser("truck", "secret", salt)
	require.NoError(t, err)
	for credential, newHash := range map[*Credential]func() hash.Hash{&user.SHA256: sha256.New, &user.SHA512: sha512.New} {
		client, err := scram.HashGeneratorFcn(newHash).NewClient("truck", "secret", "")
		require.NoError(t, err)
		expected, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: string(salt), Iters: ScramIterations})
		require.NoError(t, err)
		require.Equal(t, expected.StoredKey, credential.StoredKey)
		require.Equal(t, expected.ServerKey, credential.ServerKey)
	}
	require.True(t, user.HasPassword("secret"))
	require.False(t, user.HasPassword("Secret"))
}

func TestRights(t *testing.T) {
	m := newModel(t, 1)
	m.runCommand(Command{PutUsers: &PutUsers{Users: newTestUsers(t, 40_000), Mode: PutCreate}})
	require.Equal(t, "truck-39999", m.catalog.GetUser("truck-39999").Name)
	require.False(t, m.catalog.IsVisible("truck-1", "telemetry"))
	m.runCommand(Command{AddACL: &ACL{User: "truck-*", Right: Produce, TopicPrefix: "telemetry"}})
	m.runCommand(Command{AddACL: &ACL{User: "truck-1", Right: Admin, TopicPrefix: "depot."}})
	granted := m.catalog
	require.True(t, granted.IsAllowed("truck-7", Produce, "telemetry.eu"))
	require.False(t, granted.IsAllowed("truck-7", Consume, "telemetry.eu"))
	require.False(t, granted.IsAllowed("truck-7", Produce, "tele"))
	require.False(t, granted.IsAllowed("truck-unknown", Produce, "telemetry"))
	require.False(t, granted.IsAllowed("truck-10", Admin, "depot.1"))
	require.False(t, granted.IsAllowed("truck-1", Admin, ""))

	m.runCommand(Command{DeleteUser: &DeleteUser{Name: "truck-1"}})
	require.Nil(t, m.catalog.GetUser("truck-1"))
	require.Len(t, m.catalog.GetACLs(), 1, "a later user of that name inherits nothing")
	require.NotEqual(t, granted.UserVersion, m.catalog.UserVersion)
	require.True(t, granted.IsAllowed("truck-1", Consume, "depot.1"), "an older catalog is unchanged")
}

// A node deletes the data of a group that is below NextGroup and not in the catalog.
func TestNoPrefixOfTheCompactedLogDeletesALiveGroup(t *testing.T) {
	m := newModel(t, 2, 1, 1)
	for _, name := range []string{"a", "b", "c"} {
		m.createTopic(name, 5, 3)
	}
	m.runCommand(Command{DeleteTopic: &DeleteTopic{Name: "c"}})
	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "a", SetConfig: map[string]string{"retention.ms": "5"}}})
	m.setSetting("latency.target", "20ms")
	require.Nil(t, m.setState(1, NodeDecommissioning))
	m.converge()

	catalog := NewCatalog()
	for i, record := range m.log {
		if record.Value == nil || slices.ContainsFunc(m.log[i+1:], func(later batch.Record) bool { return string(later.Key) == string(record.Key) }) {
			continue
		}
		var err error
		catalog, err = catalog.Apply([]batch.Record{record})
		require.NoError(t, err)
		for id := range m.catalog.Groups {
			require.True(t, id >= catalog.NextGroup || id == ids.MetadataGroup || catalog.Groups[id] != nil, "group %d after record %d", id, i)
		}
	}
	catalog.changeLog = m.catalog.changeLog // it describes the log, which compaction has changed
	require.Equal(t, m.catalog, catalog)
}

func TestNewerFormatIsRefused(t *testing.T) {
	_, err := NewCatalog().Apply([]batch.Record{newRecord(kindFormat, "", []byte("7"))})
	require.ErrorContains(t, err, "this build reads formats up to 6")
}

func FuzzApply(f *testing.F) {
	m := newModel(f, 1, 1, 1)
	m.createTopic("fleet", 1, 3)
	m.setSetting(MaintenanceSetting, "true")
	m.runCommand(Command{AddACL: &ACL{User: "*", Right: Admin}})
	for _, record := range append(m.log, newVotersRecord(2, []ids.Node{1})) {
		f.Add(record.Key, record.Value)
	}
	expected, err := NewCatalog().Apply(m.log)
	require.NoError(f, err)
	expected.UserVersion = m.catalog.UserVersion
	f.Fuzz(func(t *testing.T, key, value []byte) {
		_, _ = m.catalog.Apply([]batch.Record{{Key: key, Value: value}})
		require.Equal(t, expected, m.catalog, "Apply modified its receiver")
	})
}
