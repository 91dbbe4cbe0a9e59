//go:build external

package monitoring

import (
	"context"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestDashboardTablesAndDetailViews(t *testing.T) {
	t.Parallel()
	const longName = "fleet.vehicle-diagnostics.european-region.v2.raw"
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "telemetry", GroupCount: 20})
	cluster.CreateTopic(api.CreateTopicRequest{Name: longName, GroupCount: 2})
	client := cluster.NewKafkaClient(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	for range 5 {
		require.NoError(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: longName, Partition: 1}).FirstErr())
	}
	var offsets kadm.Offsets
	offsets.AddOffset(longName, 1, 2, -1)
	cluster.WaitUntil("an offset is committed", func(ctx context.Context) error { return kadm.NewClient(client).CommitAllOffsets(ctx, markup, offsets) })
	startLoad(t, cluster)

	page := openPage(t, cluster.GetURL(1))
	page.waitForText("#topics tr", `^telemetry\t20\t[^\t]+\t[1-9]`)
	page.clickElement(`#topics a[href="#topic=telemetry"]`)
	page.waitForText("#group-count", "^1–20 of 20$")
	for _, expected := range []string{"^telemetry:0\t", "^telemetry:19\t"} {
		page.clickElement("#groups-card th button")
		page.waitForText("#groups tr", expected)
	}
	page.searchGroups("telemetry:1")
	page.waitForText("#groups", "^telemetry:1\t.*\ntelemetry:19\t")
	page.clickElement("#groups a")
	page.waitForText("#detail-card", `(?s)^Group telemetry:1\n.*leader\tin step\t0\n.*Leader changes.*term \d`)
	page.clickElement("#close-detail")
	page.waitForResult("location.hash", "^#overview$")

	page.waitForText("#consumer-groups", "\tempty\t0\t.*\t3$")
	page.clickElement("#consumer-groups a")
	page.waitForText("#detail", longName+":1\t–\t2\t5\t3")
	require.Equal(t, "Consumer group "+markup, page.evaluate(`document.querySelector("#detail-title").innerText`))

	require.NoError(t, chromedp.Do(page.ctx, chromedp.EmulateViewport(390, 800)))
	page.waitForResult(`[...document.querySelectorAll("html, dialog, .scroller, td")].filter(each => each.scrollWidth > each.clientWidth + 1)`, "^$")
}
