package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"pacelog/internal/logqueue"
	"pacelog/internal/server"
)

// NewServeCommand returns `pacelog serve`, running with the given dependencies and its own logger.
func NewServeCommand(dependencies server.Dependencies) *cobra.Command {
	var (
		config            server.Config
		configPath        string
		notifiedLibraries []string
		proxies           []string
		memoryLimit       byteSize
		logLevel          = newChoice("info", "debug", "warn", "error")
		logFormat         = newChoice("text", "json")
	)
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long: `Run one node. A new cluster also needs 'pacelog cluster init', once.

Each flag is also an environment variable (PACELOG_NODE_ID for --node-id) and a key of the YAML
config file (node-id: 1). A flag overrides the environment, which overrides the file.
A port such as 19000+id is the sum of that number and the node ID, except in --seeds.

SIGTERM transfers leadership to other nodes, then exits with code 0.`,
		Example: `  mkdir data && pacelog serve --node-id 1 --data-dir data
  pacelog serve --config /etc/pacelog/pacelog.yaml`,
		Args: requireArguments(),
	}
	var dataDirectories []string
	flags := command.Flags()
	flags.SortFlags = false
	flags.Var((*nodeID)(&config.NodeID), "node-id", "unique `number` of this node, from 0 to 65535 (required)")
	flags.StringArrayVar(&dataDirectories, "data-dir", nil, "existing `directory` for this node's data (required); repeat it for each disk")
	flags.StringSliceVar(&config.AbandonedDirectories, "abandon-data-dir", nil, "`IDs` of missing data directories to give up; the node then rebuilds its replicas")
	flags.BoolVar(&config.AbandonsVolume, "abandon-volume", false, "rebuild in an empty data directory although the cluster knows it on a volume that is not mounted")
	flags.StringVar(&config.Rack, "rack", "", "`name` of the failure domain; replicas are spread over racks")
	flags.StringSliceVar(&config.Seeds, "seeds", nil, "advertised peer `addresses` of a few nodes, the same on every node (default: this node alone)")
	flags.Var((*clusterID)(&config.Cluster), "cluster-id", "`ID` that 'cluster init' printed; the node then joins no other cluster and never founds one")
	flags.StringVar(&config.KafkaAddress, "kafka-addr", server.DefaultKafkaAddress, "`address` to bind for Kafka clients")
	flags.StringVar(&config.PeerAddress, "peer-addr", server.DefaultPeerAddress, "`address` to bind for other nodes")
	flags.StringVar(&config.HTTPAddress, "http-addr", server.DefaultHTTPAddress, "`address` to bind for the HTTP API, dashboard and metrics")
	flags.StringVar(&config.AdvertisedKafkaAddress, "advertise-kafka-addr", "", "`address` that Kafka clients connect to (default: --kafka-addr)")
	flags.StringVar(&config.AdvertisedPeerAddress, "advertise-peer-addr", "", "`address` that other nodes connect to (default: --peer-addr)")
	flags.StringVar(&config.AdvertisedHTTPAddress, "advertise-http-addr", "", "`address` that HTTP clients connect to (default: --http-addr)")
	flags.StringVar(&config.ExternalKafkaAddress, "external-kafka-addr", "", "`address` to bind for Kafka clients of another network, which need other advertised addresses")
	flags.StringVar(&config.AdvertisedExternalKafkaAddress, "advertise-external-kafka-addr", "", "`address` that those clients connect to (default: --external-kafka-addr)")
	flags.StringSliceVar(&proxies, "trusted-proxies", nil, "IP addresses or `networks` whose PROXY protocol headers the Kafka listeners accept")
	// franz-go is off: it may send its refresh to the silent node, and then stalls a healthy partition for 10 s. Add it in a
	// large cluster, where that is rare; its other clients then recover in under 2 s (journal/client-failover.md).
	flags.StringSliceVar(&notifiedLibraries, "failure-notices", []string{"librdkafka", "java"},
		"client `libraries` that are told when another node has gone silent: librdkafka, java, franz-go or none")
	flags.StringVar(&config.TLSDirectory, "tls-dir", "", "`directory` with ca.crt, tls.crt, tls.key and optionally client-ca.crt; turns on TLS and authentication")
	flags.StringVar(&config.Tokens.KeySet, "oauth-jwks", "", "https `URL` or file of the token issuer's JSON Web Key Set; turns on OAUTHBEARER and bearer tokens")
	flags.StringVar(&config.Tokens.Issuer, "oauth-issuer", "", "`value` that a token's iss claim must have")
	flags.StringVar(&config.Tokens.Audience, "oauth-audience", "", "`value` that a token's aud claim must include")
	flags.StringVar(&config.Tokens.UserClaim, "oauth-user-claim", "sub", "`claim` of a token that holds the user's name")
	flags.StringVar(&config.AuditLogPath, "audit-log", "", "`file` for the audit log as JSON Lines, rotated at 64 MiB with 4 older files (default: the node's log)")
	flags.BoolVar(&config.IsInsecure, "insecure", false, "permit addresses beyond loopback without TLS and authentication")
	flags.Var(&memoryLimit, "memory-limit", "memory budget of the process, which scales its caches and queues (default: 3/4 of the cgroup's limit, or 1/4 of the machine's memory, at most 4GiB)")
	flags.Lookup("memory-limit").DefValue = ""
	flags.Var(logLevel, "log-level", "lowest level that is logged")
	flags.Var(logFormat, "log-format", "format of the log on standard error")
	flags.StringVar(&configPath, "config", "", "YAML `file` whose keys are these flags' names")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := applyEnvironment(flags); err != nil {
			return err
		}
		if flags.Changed("config") {
			if err := applyConfigFile(flags, configPath); err != nil {
				return err
			}
		}
		for _, name := range []string{"node-id", "data-dir"} {
			if !flags.Changed(name) {
				return fmt.Errorf("--%s is required; give it as a flag, as %s or in the config file", name, getVariableName(name))
			}
		}
		if memoryLimit == 0 && flags.Changed("memory-limit") {
			return errors.New("--memory-limit is 0; give a size such as 512MiB")
		}
		config.DataDirectory, config.OtherDataDirectories = dataDirectories[0], dataDirectories[1:]
		config.MemoryLimitBytes = int64(memoryLimit)
		config.Seeds = splitList(config.Seeds)
		var err error
		if config.TrustedProxies, err = server.ParseTrustedProxies(splitList(proxies)); err != nil {
			return err
		}
		if config.NotifiedLibraries, err = server.ParseNotifiedLibraries(splitList(notifiedLibraries)); err != nil {
			return err
		}
		return runServer(command, config, dependencies, logLevel.value, logFormat.value)
	}
	return command
}

// runServer keeps the node independent of its terminal and of the reader of its log.
func runServer(command *cobra.Command, config server.Config, dependencies server.Dependencies, logLevel, logFormat string) (err error) {
	ignoredSignals := make(chan os.Signal, 1)
	signal.Notify(ignoredSignals, syscall.SIGHUP, syscall.SIGPIPE)
	defer signal.Stop(ignoredSignals)
	if file, isFile := command.ErrOrStderr().(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			dependencies.SyncLog = file.Sync
		}
	}
	output := logqueue.New(command.ErrOrStderr(), func(lineCount int64) {
		dependencies.Logger.Error("log lines were dropped because standard error was blocked or closed", "line_count", lineCount)
	})
	defer output.PrepareForExit()
	dependencies.NotifyAfterLogLines = output.NotifyAfterQueuedLines
	command.Root().SetErr(output) // printing a fatal error must not keep the process from exiting
	if dependencies.Logger, err = newLogger(output, logLevel, logFormat); err != nil {
		return err
	}
	dependencies.Collectors = append(dependencies.Collectors, prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "pacelog_log_dropped_lines_total", Help: "Log lines that were dropped because standard error was blocked or closed.",
	}, func() float64 { return float64(output.GetDroppedCount()) }))
	return server.Run(command.Context(), config, dependencies)
}

func newLogger(output io.Writer, levelName, format string) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, err
	}
	options := &slog.HandlerOptions{Level: level}
	if format == "json" {
		return slog.New(slog.NewJSONHandler(output, options)), nil
	}
	return slog.New(slog.NewTextHandler(output, options)), nil
}
