package server

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestConfig(t *testing.T) Config {
	const anyPort = "127.0.0.1:0"
	return Config{NodeID: 1, DataDirectory: t.TempDir(), KafkaAddress: anyPort, PeerAddress: anyPort, HTTPAddress: anyPort}
}

func TestRunRefusesBadSettingsBeforeItBindsOrWrites(t *testing.T) {
	for message, change := range map[string]func(*Config){
		"--node-id 65536":                         func(c *Config) { c.NodeID = 65536 },
		`--rack "u\u0308"`:                        func(c *Config) { c.Rack = "u\u0308" },
		`--rack "a b"`:                            func(c *Config) { c.Rack = "a b" },
		"the minimum is 64MiB":                    func(c *Config) { c.MemoryLimitBytes = 512 },
		`--seeds "depot" is not of the form`:      func(c *Config) { c.Seeds = []string{"depot"} },
		`--kafka-addr "9092" is not of the form`:  func(c *Config) { c.KafkaAddress = "9092" },
		"--http-addr :9480 is not a loopback":     func(c *Config) { c.HTTPAddress = ":9480" },
		"--peer-addr depot:1 is not a loopback":   func(c *Config) { c.PeerAddress = "depot:1" },
		"set --advertise-kafka-addr":              func(c *Config) { c.KafkaAddress, c.IsInsecure = "0.0.0.0:9092", true },
		`--advertise-peer-addr "[::]:1" is not`:   func(c *Config) { c.AdvertisedPeerAddress = "[::]:1" },
		"--insecure and --tls-dir":                func(c *Config) { c.IsInsecure, c.TLSDirectory = true, c.DataDirectory },
		"or one contains the other":               func(c *Config) { c.OtherDataDirectories = []string{c.DataDirectory + "/."} },
		"--tls-dir: ":                             func(c *Config) { c.TLSDirectory = c.DataDirectory },
		"missing\" does not exist; mount its vol": func(c *Config) { c.DataDirectory = filepath.Join(c.DataDirectory, "missing") },
	} {
		config := newTestConfig(t)
		directory := config.DataDirectory
		change(&config)
		listen := func(string) (net.Listener, error) { return nil, errors.New("unexpected call of Listen") }
		require.ErrorContains(t, Run(t.Context(), config, Dependencies{Listen: listen}), message)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries)
	}
}

func TestRunNamesAPortInUse(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	config := newTestConfig(t)
	config.KafkaAddress = listener.Addr().String()
	require.EqualError(t, Run(context.Background(), config, Dependencies{}), "--kafka-addr "+config.KafkaAddress+": address already in use")
}

func TestRunRefusesALockedDataDirectory(t *testing.T) {
	config := newTestConfig(t)
	lock, err := lockDataDirectory(config.DataDirectory)
	require.NoError(t, err)
	defer lock.Close()
	require.ErrorContains(t, Run(t.Context(), config, Dependencies{}), "is locked by another pacelog process")
}
