package httpapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestRefusalNamesTheInvalidRecords(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster(t)
	cluster.Execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: "fleet", SetConfig: map[string]string{"max.message.bytes": "100000"}}})
	_, server := cluster.startLeaderAndFollower()
	const path, keyed, keyless = "/v1/topics/fleet/batches?partition=0", `{"key":"k","value":""}`, `{"value":""}`
	refusal := server.sendPost(path, `{"records":[`+strings.Join([]string{keyed, keyless, keyed, keyless}, ",")+`]}`).requireError(errInvalid, "at indexes 1 3")
	require.Equal(t, 2, refusal.InvalidRecordCount)
	require.Len(t, refusal.RecordErrors, 2)
	for position, record := range refusal.RecordErrors {
		require.Equal(t, 1+2*position, record.Index)
		require.Contains(t, record.Message, "no key")
	}

	refusal = server.sendPost(path, `{"records":[`+strings.Repeat(keyless+",", maxRecordErrors)+keyless+`]}`).requireError(errInvalid, "no key")
	require.Equal(t, maxRecordErrors+1, refusal.InvalidRecordCount)
	require.Len(t, refusal.RecordErrors, maxRecordErrors)
}

func TestUnverifiableRetryIsNotRefusedByTheSettings(t *testing.T) {
	t.Parallel()
	r := startResizeTest(t, 1)
	formatPath := func(epoch string, sequence int) string {
		return formatProducerPath("records", "&key=k&epoch="+epoch, sequence, conditionTimeout)
	}
	for sequence := range 6 {
		r.current.sendPost(formatPath("1", sequence), "value").requireOK()
	}
	r.execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: "events", SetConfig: map[string]string{"max.message.bytes": "10"}}})
	r.node.catalog.Store(r.node.Node.GetCatalog())
	r.current.sendPost(formatPath("1", 0), "value").requireError(errSequenceTooOld, "may or may not be stored")
	r.current.sendPost(formatPath("0", 9), "value").requireError(errFencedEpoch, "epoch")
	r.current.sendPost(formatPath("1", 6), "value").requireError(errTooLarge, "max.message.bytes")
}
