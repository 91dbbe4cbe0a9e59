package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"pacelog/internal/auth"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

func TestOlderAdminCertificatesAreRevoked(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{})
	oldDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(auth.GetAdminDirectory(cluster.CertificateDirectory))))
	old := newHTTPCaller(t, cluster.Cluster)
	old.sendUntilAnswered(1, "GET telemetry/partitions/0/records", "", "")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	tail, err := old.openResponse(ctx, 1, "GET telemetry/partitions/0/tail", "")
	require.NoError(t, err)
	defer tail.Body.Close()
	kafkaClient := cluster.NewKafkaClient()
	require.NoError(t, kafkaClient.Ping(ctx))

	cluster.Kill(3)
	cluster.MustRun("", "cert", "create", cluster.CertificateDirectory)
	cluster.WaitUntil("the revocation names the killed node", func(context.Context) error {
		if result := cluster.Run("", "cert", "revoke", "--force"); result.ExitCode == 0 || !strings.Contains(result.Stderr, "nodes [3] have not confirmed") {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	_, _ = io.Copy(io.Discard, tail.Body) // ends with an error when the node closes the connection
	require.NoError(t, ctx.Err())
	cluster.WaitUntil("every node refuses the Kafka client", func(ctx context.Context) error {
		if kafkaClient.Ping(ctx) == nil {
			return errors.New("a node answers")
		}
		return nil
	})

	// Node 3 starts with a catalog from before the revocation.
	cluster.Restart(3)
	for node := ids.Node(1); node <= 3; node++ {
		cluster.WaitUntil("the old certificate is refused", func(ctx context.Context) error {
			response, err := old.openResponse(ctx, node, "GET telemetry", "")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if node == 3 {
				require.NotEqual(t, http.StatusOK, response.StatusCode)
			}
			if response.StatusCode != http.StatusUnauthorized {
				return fmt.Errorf("status %d", response.StatusCode)
			}
			return nil
		})
	}
	cluster.MustRun("", "cert", "revoke", "--force")
	require.Contains(t, cluster.Run("", "cert", "revoke", "--force", "--tls-dir", oldDirectory).Stderr, "revoked")
	require.Contains(t, cluster.MustRun("", "topic", "list"), "telemetry")
	future := "admin.certificates.valid.from=" + time.Now().Add(time.Hour).Format(time.RFC3339)
	require.Contains(t, cluster.Run("", "cluster", "config", future).Stderr, "in the future")
}

// saltRecorder is a SCRAM login that ends once the server has sent the salt.
type saltRecorder struct {
	sasl.Mechanism
	salts chan string
}

func (r saltRecorder) Authenticate(ctx context.Context, host string) (sasl.Session, []byte, error) {
	_, message, err := r.Mechanism.Authenticate(ctx, host)
	return r, message, err
}

func (r saltRecorder) Challenge(message []byte) (bool, []byte, error) {
	select {
	case r.salts <- strings.Split(string(message), ",")[1]:
	default:
	}
	return false, nil, errors.New("the test needs only the salt")
}

func TestUnknownUserHasOneSaltOnAllNodes(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{})
	getSalt := func(ctx context.Context, node ids.Node) string {
		recorder := saltRecorder{scram.Auth{User: "nobody", Pass: "password"}.AsSha256Mechanism(), make(chan string, 1)}
		client := cluster.newUserClient(recorder, kgo.SeedBrokers(cluster.GetNode(node).KafkaAddress))
		defer client.Close()
		require.Error(t, client.Ping(ctx))
		select {
		case salt := <-recorder.salts:
			return salt
		default:
			return fmt.Sprint("no salt from node ", node)
		}
	}
	waitForCommonSalt := func() (salt string) {
		cluster.WaitUntil("all nodes send one salt", func(ctx context.Context) error {
			salt = getSalt(ctx, 1)
			if second, third := getSalt(ctx, 2), getSalt(ctx, 3); salt != second || salt != third {
				return fmt.Errorf("the salts are %s, %s and %s", salt, second, third)
			}
			return nil
		})
		return salt
	}
	salt := waitForCommonSalt()
	require.NotContains(t, cluster.MustRun("", "cluster", "config", "--json", "dead.node.timeout=3h"), "decoy")
	cluster.Kill(1, 2, 3)
	cluster.Restart(1, 2, 3)
	require.Equal(t, salt, waitForCommonSalt())
}
