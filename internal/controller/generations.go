package controller

import (
	"maps"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

// maxGenerationRecordCount bounds the topics that one step rewrites.
const maxGenerationRecordCount = 64

// planGenerations stores the generations that leaders announce. Nodes forget announcements when they restart, and a
// recovery without any copy has no other source for the generation that it must exceed.
func (l *layout) planGenerations() (records []batch.Record) {
	if l.catalog.ClusterVersion < version.Cluster4 || l.catalog.Restore.IsRunning() {
		return nil
	}
	var changed []*Topic
	changedByName := map[string]*Topic{}
	for _, group := range l.groups {
		stored, generation := l.catalog.Topics[group.Topic], raft.GetGeneration(group.view.Term)
		if stored == nil || generation <= stored.Generations[group.ID] {
			continue
		}
		if changedByName[stored.Name] == nil {
			topic := *stored
			topic.Generations = map[ids.Group]uint64{}
			maps.Copy(topic.Generations, stored.Generations)
			changed, changedByName[topic.Name] = append(changed, &topic), &topic
		}
		changedByName[stored.Name].Generations[group.ID] = generation
	}
	for _, topic := range changed[:min(len(changed), maxGenerationRecordCount)] {
		records = append(records, newTopicRecord(topic))
	}
	return records
}
