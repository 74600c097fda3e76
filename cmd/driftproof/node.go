package main

import (
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/driftproof/driftproof/internal/cluster/exitnotice"
	"github.com/driftproof/driftproof/internal/node"
)

func newNodeCommand() *cobra.Command {
	config := node.Config{BuildName: getBuildName(), Memory: node.DefaultMemory, SplitSize: node.DefaultSplitSize, LogLevel: &slog.LevelVar{}}
	var logFormat, logLevel string
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one node",
		Long: "Run one node until SIGINT or SIGTERM. A node with an empty data directory joins the cluster of its\n" +
			"--join addresses, or waits for 'driftproof init' if they have none yet.\n\n" +
			"Every flag has an environment variable, such as " + nodeVariablePrefix + "DATA_DIR. The flag takes precedence.",
		Example: "  driftproof node --data-dir /var/lib/driftproof --zone a --listen 10.0.0.1:7400 --cert-dir certs-a \\\n" +
			"    --join 10.0.0.1:7400,10.0.1.1:7400,10.0.2.1:7400",
		Args:    cobra.NoArgs,
		PreRunE: applyNodeVariables,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Logger, err = createLogger(command.ErrOrStderr(), logFormat, logLevel, config.LogLevel); err != nil {
				return err
			}
			if !command.Flags().Changed("memory") {
				config.Memory = node.GetDefaultMemory()
			}
			for index, seed := range config.Seeds {
				config.Seeds[index] = strings.TrimSpace(seed)
			}
			// The loss of a terminal or of the log's reader must not stop a node. systemd would not restart it after either signal.
			signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
			if err := exitnotice.RunAsInit(); err != nil {
				return err
			}
			return node.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory for the node's identity and data (required)")
	flags.StringVar(&config.ListenAddress, "listen", node.DefaultListenAddress, "gRPC address for clients and other nodes")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "gRPC address at which others reach this node (default: --listen)")
	flags.StringVar(&config.HTTPAddress, "http", "", "HTTP address (default: --listen with the next port)")
	flags.StringVar(&config.Zone, "zone", node.DefaultZone, "failure domain; a shard's replicas go to different zones")
	flags.StringSliceVar(&config.Seeds, "join", nil, "comma-separated gRPC addresses of a few nodes, which may include this one")
	flags.BoolVar(&config.IsSourceGone, "source-is-gone", false,
		"start a shard's only replica at a new address without 'node move'; no other copy of the directory may ever start")
	flags.DurationVar(&config.Retention, "retention", node.DefaultRetention,
		"how long old versions stay readable in a new cluster; later, use 'cluster set-retention'")
	flags.DurationVar(&config.GCInterval, "gc-interval", node.DefaultGCInterval, "how often the garbage-collection watermark advances")
	flags.DurationVar(&config.MaxClockSkew, "max-clock-skew", node.DefaultMaxClockSkew,
		"difference from most other clocks above which a node stops leading")
	flags.Var(&config.Memory, "memory", "target for resident memory, nearly half of it for the storage engine; under a cgroup limit, the default is half of that")
	flags.StringVar(&config.ObjectStoreFile, "object-store-file", "",
		"JSON file with the endpoint and the credentials for continuous backups")
	flags.DurationVar(&config.RepairDelay, "repair-delay", node.DefaultRepairDelay,
		"how long a node is down before its replicas are rebuilt elsewhere")
	flags.DurationVar(&config.LogRetention, "log-retention", node.DefaultLogRetention,
		"how long the Raft log is kept for a node that is down, so that it needs no copy of its shards")
	flags.Var(&config.SplitSize, "split-size", "size above which a shard splits")
	flags.IntVar(&config.SplitRate, "split-rate", node.DefaultSplitRate, "requests a second above which a shard splits even if the load is balanced")
	flags.DurationVar(&config.MinLease, "min-lease", node.DefaultMinLease, "shortest silence after which a busy peer counts as failed")
	flags.DurationVar(&config.MergeDelay, "merge-delay", node.DefaultMergeDelay, "how long two small shards are cold before they merge")
	flags.DurationVar(&config.ShutdownDelay, "shutdown-delay", node.DefaultShutdownDelay,
		"how long a stopping node serves while /readyz fails, if anything polls that")
	flags.BoolVar(&config.FaultInjection, "fault-injection", false, "enable PUT /debug/faults; only for tests")
	flags.StringVar(&config.CertDirectory, "cert-dir", "", "directory from 'cert create-node'; makes every connection need TLS and credentials")
	flags.DurationVar(&config.MaxTokenTableAge, "max-token-table-age", node.DefaultMaxTokenTableAge,
		"how long the node accepts tokens without the catalog, which bounds the delay of a revocation")
	flags.BoolVar(&config.Insecure, "insecure", false, "allow listening beyond loopback without encryption or authentication")
	flags.StringVar(&logFormat, "log-format", "json", "json or text")
	flags.StringVar(&logLevel, "log-level", "info", "debug, info, warn or error; 'cluster logging' changes it without a restart")
	flags.DurationVar(&config.SlowThreshold, "slow-threshold", node.DefaultSlowThreshold, "duration from which a request is logged as slow")
	command.AddCommand(newNodeMoveCommand())
	return command
}

func createLogger(output io.Writer, format, levelName string, level *slog.LevelVar) (logger *slog.Logger, err error) {
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, fmt.Errorf("--log-level %.64q is not debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	output = &logWriter{output: output, reportDrops: func(recordCount int) {
		logger.Error("dropped log records while standard error was blocked", "record_count", recordCount)
	}}
	switch format {
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	}
	return nil, fmt.Errorf("--log-format %.64q is not json or text", format)
}
