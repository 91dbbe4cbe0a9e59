package controller

import (
	"slices"
	"strings"
)

// Right is what an ACL grants or denies. Each is one of Kafka's ACL operations.
type Right string

// The rights. Admin implies the others; Admin on the cluster is the right to operate it. The rights from Create on
// need version.Cluster5.
const (
	Produce Right = "produce" // Kafka's WRITE
	Consume Right = "consume" // Kafka's READ
	Admin   Right = "admin"   // Kafka's ALL

	Create          Right = "create"
	Delete          Right = "delete"
	Alter           Right = "alter"
	Describe        Right = "describe"
	DescribeConfigs Right = "describe-configs"
	AlterConfigs    Right = "alter-configs"
	IdempotentWrite Right = "idempotent-write"
)

// rightsByType lists the rights that an ACL may name on each type of resource.
var rightsByType = map[ResourceType][]Right{
	TopicResource:           {Produce, Consume, Admin, Create, Delete, Alter, Describe, DescribeConfigs, AlterConfigs},
	ConsumerGroupResource:   {Consume, Admin, Delete, Describe, DescribeConfigs, AlterConfigs},
	TransactionalIDResource: {Produce, Admin, Describe},
	ClusterResource:         {Admin, Create, Alter, Describe, DescribeConfigs, AlterConfigs, IdempotentWrite},
	AnyResource:             {Produce, Consume, Admin},
}

// IsApplicable reports whether an ACL may name r on resourceType.
func (r Right) IsApplicable(resourceType ResourceType) bool {
	return slices.Contains(rightsByType[resourceType], r)
}

// isGranting reports whether an ACL that allows r gives required on resourceType.
func (r Right) isGranting(required Right, resourceType ResourceType) bool {
	switch {
	case r == required || r == Admin:
		return true
	case resourceType == TopicResource:
		return required == Describe || required == DescribeConfigs
	case resourceType == ConsumerGroupResource && r == Consume:
		return required == Describe || required == DescribeConfigs || required == Delete
	case required == Describe:
		return r == Alter || r == Delete || r == Produce && resourceType == TransactionalIDResource
	}
	return required == DescribeConfigs && r == AlterConfigs
}

// isDenying reports whether an ACL that denies r withholds required. A request that needs Admin may change or describe
// anything of its resource, but neither appends nor reads.
func (r Right) isDenying(required Right) bool {
	return r == required || r == Admin || required == Admin && r != Produce && r != Consume && r != IdempotentWrite
}

// visitACLs calls visit with each ACL that applies to user, until it returns false. A user who does not exist has none.
func (c *Catalog) visitACLs(user string, visit func(*ACL) bool) {
	if c.users[user] == "" {
		return
	}
	exact := c.exactACLs[user]
	for index := range exact {
		if !visit(&exact[index]) {
			return
		}
	}
	for index := range c.prefixACLs {
		if acl := &c.prefixACLs[index]; strings.HasPrefix(user, acl.User[:len(acl.User)-1]) && !visit(acl) {
			return
		}
	}
}

// HasRight reports whether an ACL gives user the right on a resource, and none denies it. The cluster's name is "".
func (c *Catalog) HasRight(user string, right Right, resourceType ResourceType, name string) (isAllowed bool) {
	c.visitACLs(user, func(acl *ACL) bool {
		// As in Kafka, the right to create on the cluster covers every topic.
		createsAnyTopic := right == Create && acl.Resource.Type == ClusterResource && !acl.IsDenied
		switch {
		case !acl.coversName(resourceType, name) && !createsAnyTopic:
		case !acl.IsDenied:
			isAllowed = isAllowed || acl.Right.isGranting(right, resourceType)
		case acl.Right.isDenying(right):
			isAllowed = false
			return false
		}
		return true
	})
	return isAllowed
}

// IsAllowed is HasRight on a topic, or on the cluster for "". A hidden topic has the ACLs of its public name.
func (c *Catalog) IsAllowed(user string, right Right, topic string) bool {
	if topic == "" {
		return c.HasRight(user, right, ClusterResource, "")
	}
	return c.HasRight(user, right, TopicResource, trimHiddenSuffix(topic))
}

// CanUseConsumerGroup reports whether user may join a consumer group. Its offsets also take Consume on their topics.
func (c *Catalog) CanUseConsumerGroup(user, groupID string) bool {
	return c.HasRight(user, Consume, ConsumerGroupResource, groupID)
}

// IsVisible reports whether user may describe a topic. For "", it reports whether user may see the names of all topics
// in the metrics, which Describe on the cluster allows, and so does any ACL on everything.
func (c *Catalog) IsVisible(user, topic string) bool {
	return c.IsAllowed(user, Describe, topic) || topic == "" && (c.IsAllowed(user, Produce, "") || c.IsAllowed(user, Consume, ""))
}

// HasRightOnAny reports whether an ACL gives user the right on some resource. Produce allows getting a producer ID.
func (c *Catalog) HasRightOnAny(user string, right Right) (isAllowed bool) {
	c.visitACLs(user, func(acl *ACL) bool {
		isAllowed = !acl.IsDenied && (acl.Right == right || acl.Right == Admin || acl.Right == IdempotentWrite && right == Produce)
		return !isAllowed
	})
	return isAllowed
}
