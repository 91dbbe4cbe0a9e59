package test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestChangeThatACrashInterruptsIsAudited(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	client, node := cluster.GetNodeClient(1), cluster.GetNode(1)
	waitForText := func(path string, pattern *regexp.Regexp) {
		cluster.WaitUntil(path+" has "+pattern.String(), func(context.Context) error {
			if content, _ := os.ReadFile(path); !pattern.Match(content) {
				return errors.New("it is missing")
			}
			return nil
		})
	}
	cluster.Kill(2, 3) // the change then waits for a metadata leader
	ctx, cancel := context.WithCancel(t.Context())
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for ctx.Err() == nil {
			_ = client.CreateUser(ctx, api.Login{Name: "intruder", Password: "s3cret"})
		}
	}()
	waitForText(filepath.Join(node.GetDataDirectory(), "audit-pending"), regexp.MustCompile("intruder"))
	cluster.Kill(1)
	cancel()
	<-finished
	cluster.Restart(1, 2, 3)
	waitForText(node.GetLogPath(), regexp.MustCompile(`outcome=unknown .*intruder.*the node stopped before`))
	content, err := os.ReadFile(node.GetLogPath())
	require.NoError(t, err)
	require.False(t, strings.Contains(string(content), "s3cret"))
}
