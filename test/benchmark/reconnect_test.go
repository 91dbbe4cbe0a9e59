package benchmark

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/scram"
	"golang.org/x/sync/errgroup"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/loadgen"
	"pacelog/test/testcluster"
)

// reconnectVariable makes the test binary run the reconnecting clients, whose CPU use would otherwise
// delay the measured producers in the same process.
const reconnectVariable = "BENCHMARK_RECONNECT"

type reconnectPlan struct {
	Protocol, Address, CertificateDirectory string
	ClientCount                             int
}

func TestMain(m *testing.M) {
	encodedPlan := os.Getenv(reconnectVariable)
	if encodedPlan == "" {
		os.Exit(m.Run())
	}
	if err := connectClients(encodedPlan); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// connectClients logs all clients in at once, each with a full TLS handshake and its own user, and asks
// for the topic's metadata.
func connectClients(encodedPlan string) error {
	var plan reconnectPlan
	if err := json.Unmarshal([]byte(encodedPlan), &plan); err != nil {
		return err
	}
	tlsConfig, err := auth.LoadClientConfig(plan.CertificateDirectory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), testcluster.Timeout)
	defer cancel()
	var clients errgroup.Group
	for index := range plan.ClientCount {
		user := fmt.Sprintf("truck-%d", index)
		clients.Go(func() error {
			if plan.Protocol == httpProtocol {
				return fetchTopic(&http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}, fmt.Sprintf("https://%s:%s@%s/v1/topics/fleet?key=%s", user, password, plan.Address, user))
			}
			client, err := kgo.NewClient(kgo.SeedBrokers(plan.Address), kgo.DialTLSConfig(tlsConfig), kgo.SASL(scram.Auth{User: user, Pass: password}.AsSha256Mechanism()))
			if err != nil {
				return err
			}
			return fetchMetadata(ctx, client)
		})
	}
	return clients.Wait()
}

// fetchMetadata tries again after a timeout, as a producer does.
func fetchMetadata(ctx context.Context, client *kgo.Client) error {
	for {
		response, err := (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new("fleet")}}}).RequestWith(ctx, client)
		if err == nil && len(response.Topics[0].Partitions) == 0 {
			return fmt.Errorf("the metadata has error code %d and no partition", response.Topics[0].ErrorCode)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}

// fetchTopic obeys Retry-After.
func fetchTopic(client *http.Client, url string) error {
	for {
		response, err := client.Get(url)
		if err != nil {
			return err
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || response.StatusCode == http.StatusOK {
			return err
		}
		if response.Header.Get("Retry-After") == "" {
			return fmt.Errorf("status %d: %s", response.StatusCode, body)
		}
		time.Sleep(time.Second)
	}
}

// BenchmarkReconnect connects many producers to one node at once, while others append 5,000 records per
// second and node. 667 is one of 60 servers' share of 40,000, and 12,500 one of 12 servers' share of 150,000.
// The topic has 2,000 partitions.
func BenchmarkReconnect(b *testing.B) {
	for _, protocol := range []string{kafkaProtocol, httpProtocol} {
		for _, clientCount := range []int{667, 5000, 12500} {
			b.Run(fmt.Sprintf("protocol=%s/clients=%d", protocol, clientCount), func(b *testing.B) {
				startEnvironment(b, true).measureReconnect(protocol, clientCount)
			})
		}
	}
}

func (e *environment) measureReconnect(protocol string, clientCount int) {
	const window, warmupWindowCount = 250 * time.Millisecond, 12
	b := e.b
	var logins []api.Login
	for index := range clientCount {
		logins = append(logins, api.Login{Name: fmt.Sprintf("truck-%d", index), Password: password})
	}
	require.NoError(b, e.GetClient().ImportUsers(b.Context(), logins, nil))
	e.MustRun("", "acl", "add", "truck-*", "produce", "fleet")
	e.CreateTopic(api.CreateTopicRequest{Name: "fleet", GroupCount: 2000, ReplicaCount: 1})
	e.createTopic("load", groupCount)
	plan := reconnectPlan{protocol, e.GetNode(1).KafkaAddress, e.CertificateDirectory, clientCount}
	if protocol == httpProtocol {
		plan.Address = e.GetNode(1).HTTPAddress
	}
	encodedPlan, err := json.Marshal(plan)
	require.NoError(b, err)
	// The clients get the cores that the nodes and the load leave idle.
	command := exec.CommandContext(b.Context(), "nice", "-n", "19", os.Args[0])
	command.Env = append(os.Environ(), reconnectVariable+"="+string(encodedPlan), "GOMAXPROCS=16")

	runner, err := loadgen.Start(b.Context(), e.openDriver(kafkaProtocol, "load"), loadgen.Config{
		Workloads: []loadgen.Workload{{Rate: 15_000, KeyCount: producerCount}}, Window: window, Verify: true,
	})
	require.NoError(b, err)
	runner.WaitUntil(b.Context(), warmupWindowCount*window)
	output, err := command.CombinedOutput()
	require.NoError(b, err, strings.TrimSpace(string(output)))
	endTime := runner.GetElapsed()
	endWindow := int(endTime/window) + 1
	runner.WaitUntil(b.Context(), time.Duration(endWindow)*window)
	result, err := runner.Finish(b.Context())
	require.NoError(b, err)
	require.NoError(b, result.Verification.Err())

	if testing.Verbose() {
		b.Log(result.FormatWindows())
	}
	during := result.Series[0].GetWindows(warmupWindowCount, endWindow).GetTotal().Summarize()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(result.Series[0].GetWindows(warmupWindowCount/3, warmupWindowCount).GetTotal().Summarize().P99), "before-p99-ms")
	b.ReportMetric(float64(during.P99), "during-p99-ms")
	b.ReportMetric(float64(during.Max), "during-max-ms")
	b.ReportMetric((endTime - warmupWindowCount*window).Seconds(), "reconnect-s")
}
