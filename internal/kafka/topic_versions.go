package kafka

import (
	"errors"
	"sync"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node"
)

// maxOwnChangeCount bounds topicVersions.ownChanges. A topic beyond it only costs the client a new connection.
const maxOwnChangeCount = 4096

// errOutdatedConnection closes a connection without a response. Java and franz-go repeat the request on a new one.
var errOutdatedConnection = errors.New("the request can delete records of a topic, or give access to a user, that another connection may have changed since this one was opened; " +
	"the client must repeat it on a new connection")

// topicVersions stands in for the version that Kafka's admin requests lack. A client awaits ApiVersions, so it has sent
// them after the connection was accepted. Nothing shows how much later: the client may have given one up long ago.
type topicVersions struct {
	accepted controller.Version
	openTime time.Duration // by the clock of the node's loop
	users    *controller.ConnectionVersion

	mutex      sync.Mutex
	ownChanges map[string]controller.Version // by topic name; no other connection's change precedes one since accepted
	isOutdated bool                          // a request was refused, so those behind it must not run either
}

func (v *topicVersions) getVersion(topicName string) *controller.Version {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if own, isChanged := v.ownChanges[topicName]; isChanged {
		return &own
	}
	return &v.accepted
}

func (v *topicVersions) recordOwnChange(topicName string, next controller.Version) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.ownChanges == nil || len(v.ownChanges) == maxOwnChangeCount {
		v.ownChanges = map[string]controller.Version{}
	}
	v.ownChanges[topicName] = next
}

func (v *topicVersions) markOutdated() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.isOutdated = true
	return errOutdatedConnection
}

// execute runs a command on a topic with the connection's version. If that is outdated, the command runs only if it
// deletes no records, and the connection stays outdated for the topic.
func (c *call) execute(command controller.Command) error {
	name, conditional := command.GetTopicName(), command
	conditional.Version = c.versions.getVersion(name)
	conditional.HandleVersion = func(next controller.Version, _ bool) { c.versions.recordOwnChange(name, next) }
	err := c.awaitCommand(conditional)
	if hasCommandError(err, controller.CodeVersionMismatch) {
		command.KeepsRecords = true
		err = c.awaitCommand(command)
	}
	if hasCommandError(err, controller.CodeVersionRequired) || errors.Is(err, node.ErrLostSetting) {
		return c.versions.markOutdated()
	}
	return err
}

// checkTopicVersion refuses the deletion of a topic by the local catalog.
func (c *call) checkTopicVersion(name string) error {
	command := &controller.Command{Version: c.versions.getVersion(name), DeleteTopic: &controller.DeleteTopic{Name: name}}
	current := c.server.node.GetCommandVersion()
	if catalog := c.server.node.GetCatalog(); catalog.Topics[name] != nil && catalog.CheckVersion(current, command) != nil {
		return c.versions.markOutdated()
	}
	return nil
}

// checkTopicIdentity refuses a DeleteRecords request that may be for a deleted topic. Other changes do not count: a
// client sends this request to the partitions' leaders, and so over other connections than its own changes.
func (c *call) checkTopicIdentity(name string) error {
	current := c.server.node.GetCommandVersion()
	if c.server.node.GetCatalog().MayHaveDeletedTopic(*c.versions.getVersion(name), current, name) {
		return c.versions.markOutdated()
	}
	return nil
}

func hasCommandError(err error, code controller.ErrorCode) bool {
	refusal, isRefusal := errors.AsType[*controller.Error](err)
	return isRefusal && refusal.Code == code
}
