package node

import (
	"slices"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// OutageView is the part of *Node that MayTopicBeOutdated uses.
type OutageView interface {
	GetCatalog() *controller.Catalog
	GetGroupView(group ids.Group) GroupView
	GetCatalogStatus() CatalogStatus
	IsNodeSilent(id ids.Node) bool
	IsNodeStateUnknown(id ids.Node) bool
}

// HasSilentNode reports whether a registered node may be running behind a partition.
func HasSilentNode(n OutageView) bool {
	catalog := n.GetCatalog()
	return slices.ContainsFunc(catalog.GetNodeIDs(), func(id ids.Node) bool {
		return catalog.Nodes[id].State != controller.NodeDecommissioned && (n.IsNodeSilent(id) || n.IsNodeStateUnknown(id))
	})
}

// MayTopicBeOutdated is false if no leader can confirm topic, and no running node knows more of it: every missing node
// has stopped, and the others have compared their catalogs.
func MayTopicBeOutdated(n OutageView, topic *controller.Topic) bool {
	return !IsTopicUnconfirmable(n, topic) || HasSilentNode(n)
}

// IsTopicUnconfirmable reports that no known leader can confirm topic, and no reachable node has a newer catalog.
func IsTopicUnconfirmable(n OutageView, topic *controller.Topic) bool {
	isLed := func(id ids.Group) bool { return n.GetGroupView(id).Leader != ids.NoNode }
	return !isLed(ids.MetadataGroup) && !slices.ContainsFunc(topic.Groups, isLed) && n.GetCatalogStatus().IsCurrent
}
