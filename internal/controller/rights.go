package controller

import (
	"slices"
	"strings"

	"pacelog/internal/ids"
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

// HasRight reports whether no ACL denies user the right on a resource, and a grant gives it. A grant of a right that is
// denied gives nothing, not even the rights that it implies. The cluster's name is "".
func (c *Catalog) HasRight(user string, right Right, resourceType ResourceType, name string) bool {
	var isGranted, isDenied bool
	var implying []Right // the granted rights that imply right
	c.visitACLs(user, func(acl *ACL) bool {
		switch {
		case !acl.coversName(resourceType, name):
		case acl.IsDenied:
			isDenied = acl.Right.isDenying(right)
		case acl.Right == right || acl.Right == Admin:
			isGranted = true
		case acl.Right.isGranting(right, resourceType) && !slices.Contains(implying, acl.Right):
			implying = append(implying, acl.Right)
		}
		return !isDenied
	})
	if isDenied || isGranted {
		return !isDenied
	}
	if right == Create && resourceType == TopicResource { // As in Kafka, that right on the cluster covers every topic.
		return c.HasRight(user, Create, ClusterResource, "")
	}
	return slices.ContainsFunc(implying, func(granted Right) bool { return !c.IsDenied(user, granted, resourceType, name) })
}

// IsDenied reports whether an ACL withholds the right on a resource from user.
func (c *Catalog) IsDenied(user string, right Right, resourceType ResourceType, name string) (isDenied bool) {
	c.visitACLs(user, func(acl *ACL) bool {
		isDenied = acl.IsDenied && acl.coversName(resourceType, name) && acl.Right.isDenying(right)
		return !isDenied
	})
	return isDenied
}

// HasDenial reports whether any denial applies to user.
func (c *Catalog) HasDenial(user string) (hasDenial bool) {
	c.visitACLs(user, func(acl *ACL) bool {
		hasDenial = acl.IsDenied
		return !hasDenial
	})
	return hasDenial
}

// IsGroupDenied is IsDenied on the topic of a group, hidden or not.
func (c *Catalog) IsGroupDenied(user string, right Right, id ids.Group) bool {
	group := c.Groups[id]
	return group != nil && c.IsDenied(user, right, TopicResource, trimHiddenSuffix(group.Topic))
}

// IsListed reports whether user sees a resource in a listing of the whole cluster. As in Kafka, Describe on the cluster
// suffices. It does not override a denial.
func (c *Catalog) IsListed(user string, resourceType ResourceType, name string) bool {
	return c.HasRight(user, Describe, resourceType, name) ||
		c.HasRight(user, Describe, ClusterResource, "") && !c.IsDenied(user, Describe, resourceType, name)
}

// IsAllowed is HasRight on a topic, or on the cluster for "". A hidden topic has the ACLs of its public name.
func (c *Catalog) IsAllowed(user string, right Right, topic string) bool {
	resourceType, name := GetTopicResource(topic)
	return c.HasRight(user, right, resourceType, name)
}

// GetTopicResource returns the resource whose ACLs decide IsAllowed.
func GetTopicResource(topic string) (_ ResourceType, name string) {
	if topic == "" {
		return ClusterResource, ""
	}
	return TopicResource, trimHiddenSuffix(topic)
}

// CanUseConsumerGroup reports whether user may join a consumer group. Its offsets also take Consume on their topics.
func (c *Catalog) CanUseConsumerGroup(user, groupID string) bool {
	return c.HasRight(user, Consume, ConsumerGroupResource, groupID)
}

// IsVisible reports whether user may describe a topic. For "", it reports whether user may see the names of all topics
// in the metrics, which Describe on the cluster allows, and so does any ACL on everything.
func (c *Catalog) IsVisible(user, topic string) bool {
	return c.IsAllowed(user, Describe, topic) ||
		topic == "" && (c.IsAllowed(user, Produce, "") || c.IsAllowed(user, Consume, "")) && !c.IsDenied(user, Describe, ClusterResource, "")
}

// HasRightOnAny reports whether user has the right on some resource. Produce allows getting a producer ID, and so does
// IdempotentWrite.
func (c *Catalog) HasRightOnAny(user string, right Right) (isAllowed bool) {
	c.visitACLs(user, func(acl *ACL) bool {
		if acl.IsDenied || acl.Right != right && acl.Right != Admin {
			return true
		}
		isAllowed = slices.ContainsFunc(acl.ListTypedParts(), func(part ACL) bool {
			name := part.Resource.Name
			if part.Resource.IsPrefix {
				name += "*" // No ACL has this name, so only a denial of the whole prefix covers it.
			}
			return right.IsApplicable(part.Resource.Type) && c.HasRight(user, right, part.Resource.Type, name)
		})
		return !isAllowed
	})
	return isAllowed || right == Produce && c.HasRight(user, IdempotentWrite, ClusterResource, "")
}
