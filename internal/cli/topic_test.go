package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
)

func TestTopicDescriptionShowsUnhealthyAndBusyGroups(t *testing.T) {
	var topic api.TopicDetail
	for index := range 2000 {
		topic.Groups = append(topic.Groups, api.Group{Name: fmt.Sprint("t:", index), Health: api.GroupHealthy})
	}
	topic.Groups[1500].BytesPerSecond, topic.Groups[1999].Health = 1e6, api.GroupDegraded
	var text strings.Builder
	renderTopic(&text, &topic, false)
	require.Regexp(t, `RECORDS/S\nt:1999\t.*\nt:1500\t.*\nt:0\t`, text.String())
}

func TestTopicSizeNamesGroupsWithoutALeader(t *testing.T) {
	var text strings.Builder
	renderTopic(&text, &api.TopicDetail{Groups: []api.Group{{Health: api.GroupHealthy}, {Health: api.GroupLeaderless}}}, false)
	require.Contains(t, text.String(), "the size of 1 group without a leader is unknown")
}
