package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func TestLaterCommandOnTheSameEntityRefusesADelayedOne(t *testing.T) {
	t.Parallel()
	type commands = []controller.Command
	acl := &controller.ACL{User: "operator", Right: controller.Consume, TopicPrefix: "a."}
	grant := controller.Command{AddACL: acl}
	otherGrant := controller.Command{AddACL: &controller.ACL{User: "operator", Right: controller.Consume, TopicPrefix: "b."}}
	user, err := controller.NewUser("operator", "secret", make([]byte, controller.SaltBytes))
	require.NoError(t, err)
	userDeletion := controller.Command{DeleteUser: &controller.DeleteUser{Name: user.Name}}
	userCreation := controller.Command{PutUsers: &controller.PutUsers{Users: []controller.User{user}, Mode: controller.PutCreate}}
	retention := newRetentionChange("1000")
	otherSetting := controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", SetConfig: map[string]string{"retention.bytes": "100000"}}}
	unset := controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", UnsetConfig: []string{"retention.ms"}}}
	replacement := controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", ReplaceConfig: true}}
	topicCreation := controller.Command{CreateTopic: &controller.CreateTopic{Name: "topic", GroupCount: 1, ReplicaCount: 3}}
	policy := controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", SetConfig: map[string]string{controller.CleanupPolicySetting: "delete"}}}
	listChange := controller.Command{AlterTopic: &controller.AlterTopic{
		Name: "topic", ListChanges: []controller.ListChange{{Name: controller.CleanupPolicySetting, Items: "compact"}},
	}}
	for name, test := range map[string]struct {
		text    string
		delayed controller.Command
		later   commands
	}{
		"grant after another grant":      {"add_acl", grant, commands{otherGrant}},
		"grant after its removal":        {"add_acl", grant, commands{grant, {RemoveACL: acl}}},
		"grant to a recreated user":      {"add_acl", grant, commands{userDeletion, userCreation}},
		"user deletion after a grant":    {"delete_user", userDeletion, commands{grant}},
		"setting after another setting":  {"alter_topic", retention, commands{otherSetting}},
		"retention after a policy":       {"alter_topic", retention, commands{policy}},
		"grant after another removal":    {"add_acl", grant, commands{otherGrant, {RemoveACL: otherGrant.AddACL}}},
		"setting after it is unset":      {"alter_topic", retention, commands{unset}},
		"setting after a replacement":    {"alter_topic", retention, commands{replacement}},
		"setting of a recreated topic":   {"alter_topic", retention, commands{topicDeletion, topicCreation}},
		"list change after a set list":   {"alter_topic", listChange, commands{policy}},
		"replacement after a setting":    {"alter_topic", replacement, commands{otherSetting}},
		"topic deletion after a setting": {"delete_topic", topicDeletion, commands{otherSetting}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			leader, origin, other := s.getMetadataRoles()
			other.createOperator(t)
			delay := &delayingHandler{Handler: leader.handler, text: test.text}
			leader.handler = delay
			var results []error
			origin.node.Execute(other.addVersion(test.delayed), time.Minute, func(err error) { results = append(results, err) })
			s.waitUntil("the command is sent", func() bool { return delay.deliverFrame != nil })
			s.runFor(time.Second)
			for _, command := range test.later {
				other.executeCommand(t, command)
			}
			leader.loop.Post(delay.deliverFrame)
			s.waitUntil("the command returns", func() bool { return len(results) > 0 })
			requireVersionMismatch(t, results[0])
		})
	}
}

func TestSettingFromAnOutdatedCatalogIsSupersededByAnySetting(t *testing.T) {
	t.Parallel()
	for _, setting := range []string{"retention.ms", "retention.bytes"} {
		t.Run(setting, func(t *testing.T) {
			s := newScenario(t)
			leader, origin, _ := s.getMetadataRoles()
			s.isBlocked = func(a, _ *testMember) bool { return a == origin }
			s.runFor(2 * time.Second)
			leader.executeCommand(t, controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", SetConfig: map[string]string{setting: "100000"}}})
			s.runFor(time.Second)
			var results []error
			origin.node.Execute(origin.addVersion(newRetentionChange("1000")), time.Minute, func(err error) { results = append(results, err) })
			s.runFor(time.Second)
			s.isBlocked = nil
			s.waitUntil("the command returns", func() bool { return len(results) > 0 })
			requireVersionMismatch(t, results[0])
		})
	}
}

func TestCommittedDeletionSucceedsAfterALeaderTransfer(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, origin, successor := s.getMetadataRoles()
	isTransferred := false
	for _, m := range s.members {
		m.node.HandleCalls("node.confirm-deletion", func(_ []byte, reply func([]byte)) {
			const votersDeleted = 1
			if isTransferred {
				reply([]byte{votersDeleted})
			} else {
				reply(nil)
			}
		})
	}
	var results []error
	origin.node.Execute(topicDeletion, time.Minute, func(err error) {
		if refusal := origin.node.GetCatalog().CheckNameIsFree("topic"); err == nil && refusal != nil {
			err = fmt.Errorf("the deletion succeeded before the release of its name: %w", refusal)
		}
		results = append(results, err)
	})
	s.waitUntil("the deletion commits", func() bool { return origin.node.GetCatalog().FindDeletion("topic") != nil })
	s.awaitCall(func(done func(error)) { leader.node.TransferLeader(ids.MetadataGroup, successor.id, true, done) })
	isTransferred = true
	s.waitUntil("the deletion returns", func() bool { return len(results) > 0 })
	require.NoError(t, results[0])
}
