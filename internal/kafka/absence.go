package kafka

import (
	"errors"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// A client may take an unknown topic or partition for final, and the local catalog may be old. A lookup in it therefore
// fails with a retriable localAbsence. The final errors come only from the functions here that take a confirmed catalog.

// localAbsence is what a lookup missed in the local catalog: the topic with id, or else the one with name or its partition.
type localAbsence struct {
	id        *[topicIDBytes]byte
	name      string
	partition *int32
}

// newMissingTopic copies name, which may point into a request's frame.
func newMissingTopic(name string) error { return &localAbsence{name: strings.Clone(name)} }

func (*localAbsence) Error() string {
	return "this node's catalog lacks the topic or partition, but may be outdated"
}

func (*localAbsence) Unwrap() error { return errCatalogLoading }

// resolve returns the final error, or a if the topic or partition exists after all.
func (a *localAbsence) resolve(catalog node.ConfirmedCatalog) (err error) {
	switch {
	case a.id != nil:
		err = checkTopicID(catalog, *a.id)
	case a.partition != nil:
		err = checkPartition(catalog, a.name, *a.partition)
	default:
		err = checkTopicName(catalog, a.name)
	}
	if err == nil {
		return a
	}
	return err
}

func checkTopicID(catalog node.ConfirmedCatalog, id [topicIDBytes]byte) error {
	if catalog.GetTopicByID(id) == nil {
		return refuse(kerr.UnknownTopicID, "no topic has this ID")
	}
	return nil
}

// checkTopicName returns errCatalogLoading while a deleted topic of that name may still acknowledge appends.
func checkTopicName(catalog node.ConfirmedCatalog, name string) error {
	switch {
	case catalog.Topics[name] != nil && !controller.IsHiddenName(name):
		return nil
	case catalog.CheckNameIsFree(name) != nil:
		return errCatalogLoading
	}
	return refuse(kerr.UnknownTopicOrPartition, "the topic does not exist")
}

func checkPartition(catalog node.ConfirmedCatalog, name string, partition int32) error {
	err := checkTopicName(catalog, name)
	if err == nil && (partition < 0 || int(partition) >= len(catalog.Topics[name].Groups)) {
		return refuse(kerr.UnknownTopicOrPartition, "the topic has no such partition")
	}
	return err
}

// catalogConfirmation is the result of node.GetConfirmedCatalog for one request.
type catalogConfirmation struct {
	isDone  bool
	catalog node.ConfirmedCatalog
	err     error
}

// confirmCatalog asks the metadata leader once per request. Only the connection's reader may call it.
func (c *call) confirmCatalog() (node.ConfirmedCatalog, error) {
	if result := &c.confirmation; !result.isDone {
		c.prepareToBlock()
		result.catalog, result.err = node.GetConfirmedCatalog(c.ctx, c.server.node)
		result.isDone = true
	}
	return c.confirmation.catalog, c.confirmation.err
}

// confirmAbsence replaces a localAbsence by its final error if it can, and returns any other err as it is. It waits for
// no election and no starting node, because the request may also name existing topics.
func (c *call) confirmAbsence(err error) error {
	absence, isAbsent := errors.AsType[*localAbsence](err)
	if !isAbsent || !c.server.hasMetadataLeader() || !c.server.node.GetCatalogStatus().IsCurrent {
		return err
	}
	if catalog, confirmationErr := c.confirmCatalog(); confirmationErr == nil {
		return absence.resolve(catalog)
	}
	return err
}

// resolveGroup is getGroup with confirmAbsence.
func (c *call) resolveGroup(topic *controller.Topic, topicErr error, partition int32) (ids.Group, error) {
	group, err := getGroup(topic, topicErr, partition)
	if err != nil {
		err = c.confirmAbsence(err)
	}
	return group, err
}

// confirmAbsentPartitions follows the admission of a request's other batches, which therefore do not wait for it.
func (c *connection) confirmAbsentPartitions(partitions []*producePartition) {
	request := call{connection: c, ctx: c.server.ctx}
	c.beginServerWait()
	defer c.endServerWait()
	for _, partition := range partitions {
		partition.result.Err = request.confirmAbsence(partition.result.Err)
	}
}
