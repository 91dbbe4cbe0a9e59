package stockclient

import (
	"bytes"
	"context"
	"net"

	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/loadgen"
)

func (d *Driver) openFranzGoProducer(ctx context.Context) (func(*loadgen.Append), error) {
	options := []kgo.Opt{
		kgo.SeedBrokers(d.config.Seeds...), kgo.DefaultProduceTopic(d.config.Topic),
		kgo.RecordPartitioner(kgo.ManualPartitioner()),
	}
	if d.config.Dial != nil {
		options = append(options, kgo.Dialer(func(ctx context.Context, _, address string) (net.Conn, error) {
			return d.config.Dial(ctx, address)
		}))
	}
	client, err := kgo.NewClient(options...)
	if err != nil {
		return nil, err
	}
	d.closeClients = append(d.closeClients, client.Close)
	_, _, err = client.ProducerID(ctx)
	return func(request *loadgen.Append) {
		// The client may still read a record after it has failed it, and the load generator reuses the memory.
		key, value := bytes.Clone(request.Records[0].Key), bytes.Clone(request.Records[0].Value)
		record := &kgo.Record{Key: key, Value: value, Partition: int32(request.Group)}
		client.Produce(context.Background(), record, func(record *kgo.Record, err error) {
			if err != nil {
				request.CountRetry(FranzGo+": "+err.Error(), false)
				request.Fail(loadgen.Uncertain)
			} else {
				request.Acknowledge(max(record.Offset, loadgen.UnknownOffset))
			}
		})
	}, err
}
