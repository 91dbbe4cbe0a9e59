package coordinator

import (
	"cmp"
	"encoding/json"
	"hash/crc32"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

const (
	// formerMemberPeriod is how long a consumer may still process records after the end of its membership. It is the default
	// of max.poll.interval.ms.
	formerMemberPeriod = 5 * time.Minute
	// unknownCheckedGroupEnd precedes every topic.
	unknownCheckedGroupEnd = ids.MetadataGroup
	// maxFormerTopicCount bounds formerMembers.TopicHashes.
	maxFormerTopicCount = 256
)

// formerMembers describes the classic members that a consumer group has lost since its last formerMemberPeriod without a loss.
type formerMembers struct {
	MinCheckedGroupEnd ids.Group `json:"min_checked_group_end,omitzero"` // 0 without any
	RemovalMillis      int64     `json:"removal_ms,omitzero"`            // of the latest
	// TopicHashes is sorted, and stands for the names that they held or subscribed to. With HasUnknownTopics, any name may be one.
	TopicHashes      []uint32 `json:"topic_hashes,omitempty"`
	HasUnknownTopics bool     `json:"has_unknown_topics,omitzero"`
}

func hashTopicName(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

func (f *formerMembers) addMember(checkedGroupEnd ids.Group, topics []string, now time.Time) {
	if f.MinCheckedGroupEnd == 0 || now.Sub(time.UnixMilli(f.RemovalMillis)) >= formerMemberPeriod {
		*f = formerMembers{MinCheckedGroupEnd: checkedGroupEnd}
	}
	f.MinCheckedGroupEnd, f.RemovalMillis = min(f.MinCheckedGroupEnd, checkedGroupEnd), now.UnixMilli()
	for _, name := range topics {
		if f.HasUnknownTopics {
			return
		}
		hash := hashTopicName(name)
		if index, exists := slices.BinarySearch(f.TopicHashes, hash); !exists {
			f.TopicHashes = slices.Insert(f.TopicHashes, index, hash)
		}
		if len(f.TopicHashes) > maxFormerTopicCount {
			f.TopicHashes, f.HasUnknownTopics = nil, true
		}
	}
}

func (f *formerMembers) mayHaveUsedName(name string) bool {
	return f.HasUnknownTopics || slices.Contains(f.TopicHashes, hashTopicName(name))
}

func (f *formerMembers) setTag(tags *kmsg.Tags) { tags.Set(formerMembersTag, encodeJSON(f)) }

// decodeFormerMembers returns the worst case for a record without formerMembersTag.
func decodeFormerMembers(value *kmsg.GroupMetadataValue) (former formerMembers, err error) {
	former = formerMembers{MinCheckedGroupEnd: unknownCheckedGroupEnd, RemovalMillis: value.CurrentStateTimestamp, HasUnknownTopics: true}
	if len(value.Members) == 0 {
		former.MinCheckedGroupEnd = cmp.Or(getLogGroupTag(&value.UnknownTags), unknownCheckedGroupEnd)
	}
	value.UnknownTags.Each(func(tag uint32, data []byte) {
		if tag == formerMembersTag {
			former = formerMembers{}
			err = json.Unmarshal(data, &former)
		}
	})
	return former, err
}

// noteFormerMember precedes the removal of m.
func (g *group) noteFormerMember(m *member) {
	var subscription kmsg.ConsumerMemberMetadata
	if g.protocolType == consumerProtocolType {
		_ = subscription.ReadFrom(m.getMetadata(g.protocol)) // A newer version is decoded as far as it is known.
	}
	for _, held := range g.listHeldTopics(m) {
		subscription.Topics = append(subscription.Topics, held.Topic)
	}
	g.formerMembers.addMember(m.checkedGroupEnd, subscription.Topics, g.partition.node.GetLatestClusterTime())
}

// mayFormerMemberHoldPredecessor is false if topic had its name before every recent member was last checked. Every name
// counts as released once the catalog has evicted one, so without a recorded release a member must also have used the name.
func (g *group) mayFormerMemberHoldPredecessor(catalog *controller.Catalog, topic *controller.Topic) bool {
	if g.protocolType != consumerProtocolType || g.partition.node.GetLatestClusterTime().Sub(g.stateTime) >= formerMemberPeriod {
		return false
	}
	end := g.formerMembers.MinCheckedGroupEnd
	isNewerThanCheck := end != 0 && end <= topic.GetFirstPublicationGroup()
	if catalog.IsNameReleaseRecorded(topic.Name) {
		return isNewerThanCheck || g.consumers != nil
	}
	return isNewerThanCheck && g.formerMembers.mayHaveUsedName(topic.Name)
}
