package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/backup"
	"pacelog/internal/controller"
)

func newBackupCommand() *cobra.Command {
	return newParentCommand("backup", "Copy a running cluster to a directory, and restore it or one of its topics",
		newBackupCreateCommand(), newBackupVerifyCommand(), newBackupRestoreCommand())
}

// backupProgress shows one bar per phase.
type backupProgress struct {
	output *output
	bar    *progressbar.ProgressBar
}

func (p *backupProgress) StartPhase(description string, totalBytes int64) {
	p.clearBar()
	p.bar = p.output.newProgressBar(description, int(max(totalBytes, 1)), progressbar.OptionShowBytes(true), progressbar.OptionUseIECUnits(true))
}

func (p *backupProgress) AddBytes(byteCount int64) { _ = p.bar.Add64(byteCount) }

func (p *backupProgress) clearBar() {
	if p.bar != nil {
		_ = p.bar.Finish()
	}
}

func (s *session) newBackupCluster() *backup.Cluster {
	stallTimeout := s.connection.timeout + responseMargin
	connect := func(address string) (*api.Client, error) {
		client, err := s.connection.newNodeClient(address)
		if err != nil {
			return nil, err
		}
		return client.WithStallTimeout(stallTimeout), nil
	}
	return &backup.Cluster{Client: s.client.WithStallTimeout(stallTimeout), Connect: connect, IsTransient: isTransient, Timeout: s.connection.timeout}
}

func describeBackup(summary *backup.Summary) string {
	return fmt.Sprintf("%s (%s) as of %s", formatCount(summary.GroupCount, "group"), formatBytes(summary.SizeBytes),
		summary.StartTime.Format(time.RFC3339))
}

// maxListedTransactionCount bounds the lines of describeSplitTransactions.
const maxListedTransactionCount = 20

// describeSplitTransactions returns the lines that follow a message about a backup, or "".
func describeSplitTransactions(summary *backup.Summary) string {
	split := summary.SplitTransactions
	if len(split) == 0 {
		return ""
	}
	text := fmt.Sprintf("\nTransactions of %s ended during the backup. After a restore, each may be committed in only some of its partitions:",
		formatCount(len(split), "transactional ID"))
	for _, listed := range split[:min(len(split), maxListedTransactionCount)] {
		text += fmt.Sprintf("\n  %q (producer %d), from %s on", listed.TransactionalID, listed.ProducerID, listed.Since.Format("2006-01-02T15:04:05.000Z07:00"))
	}
	if len(split) > maxListedTransactionCount {
		text += "\n  The first line of the backup's file 'manifest' lists all of them."
	}
	return text
}

func newBackupCreateCommand() *cobra.Command {
	var options backup.CreateOptions
	command := newAdminCommand(&cobra.Command{
		Use:   "create DIRECTORY",
		Short: "Create a backup, or bring one up to date",
		Long: `Copy the records, producer state, consumer offsets, topics, settings, users and ACLs of a running cluster to
a directory on this machine, which must reach every node's HTTP address. If the directory holds a backup, only the
changes are copied, and that backup stays valid until the new one replaces it. An interrupted run continues when
it is repeated.`,
		Example: "  pacelog backup create /mnt/backup/pacelog",
	}, func(s *session, arguments []string) error {
		progress := &backupProgress{output: s.output}
		summary, err := backup.Create(s.ctx, s.newBackupCluster(), arguments[0], options, progress)
		if progress.clearBar(); errors.Is(err, backup.ErrLostRecords) {
			return fmt.Errorf("%w; keep it and back up into another directory, or replace it with --discard-lost-records", err)
		} else if err != nil {
			return err
		}
		return s.printMessage(summary, "Backed up %s; copied %s.", describeBackup(summary), formatBytes(summary.CopiedBytes))
	})
	command.Flags().BoolVar(&options.DiscardsLostRecords, "discard-lost-records", false,
		"replace the backup even if it holds records that the cluster has lost in a recovery")
	command.Flags().BoolVar(&options.SkipChecksums, "skip-checksums", false,
		"check only the sizes of the files that are kept, instead of reading them")
	return command
}

// checkTruncation returns an error for a backup that version 0.3.0 has committed although it was incomplete.
func checkTruncation(summary *backup.Summary) error {
	if len(summary.TruncatedGroups) == 0 {
		return nil
	}
	return fmt.Errorf("the backup lacks the oldest records of %s (first: %s)",
		formatCount(len(summary.TruncatedGroups), "group"), summary.TruncatedGroups[0])
}

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "verify DIRECTORY",
		Short:   "Check every file of a backup, without a cluster",
		Example: "  pacelog backup verify /mnt/backup/pacelog",
		Args:    requireArguments("DIRECTORY"),
	}
	progress := &backupProgress{output: addOutputFlags(command)}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		opened, err := backup.Open(arguments[0])
		if err != nil {
			return err
		}
		defer opened.Close()
		summary, err := opened.Verify(command.Context(), progress)
		if progress.clearBar(); err != nil {
			return err
		}
		if err := checkTruncation(summary); err != nil {
			return fmt.Errorf("%w; the rest is intact, and can be restored", err)
		}
		if err := opened.CheckRestorable(); err != nil {
			return fmt.Errorf("the files are intact, but the backup cannot be restored whole: %w%s", err, describeSplitTransactions(summary))
		}
		return progress.output.printMessage(summary, "The backup is intact: %s.", describeBackup(summary))
	}
	return command
}

func newBackupRestoreCommand() *cobra.Command {
	var options backup.RestoreOptions
	var assignments []string
	var credentials string
	command := newAdminCommand(&cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Load a backup into a new cluster, or one of its topics into a running one",
		Long: `Verify a backup, load it into an initialized cluster of any size that has never had a topic, and wait until
every replica holds it. An interrupted run continues when it is repeated, with the flags of the first; others are refused.
Retention counts from the original appends, so records of an old backup expire at once unless --set extends it.

With --topic, only that topic's records, settings and producer state are loaded, into any cluster. Clients see the
topic once it is complete.`,
		Example: "  pacelog backup restore /mnt/backup/pacelog\n  pacelog backup restore /mnt/backup/pacelog --replicas 1 --set retention.ms=-1\n" +
			"  pacelog backup restore /mnt/backup/pacelog --topic shipments --as shipments-monday",
	}, func(s *session, arguments []string) (err error) {
		if options.TopicConfig, err = parseAssignments(assignments); err != nil {
			return fmt.Errorf("--set: %w", err)
		}
		options.Credentials = api.CredentialPolicy(credentials)
		switch tlsConfig := s.connection.tlsConfig; {
		case options.Topic == "" && options.NewName != "", options.Topic != "" && credentials != "", options.Topic == "" && s.command.Flags().Changed("topic"):
			return errors.New("--as needs --topic, which needs a name and excludes --credentials")
		case options.Topic != "" || options.Credentials == api.KeepCredentials || options.Credentials == "" && tlsConfig == nil:
		case options.Credentials != api.ResetCredentials:
			return errors.New("the backup lacks every later revocation, so --credentials must be " + api.CredentialPolicyHelp)
		case tlsConfig == nil || len(tlsConfig.Certificates) == 0:
			return errors.New("--credentials reset needs the admin certificate in --tls-dir, and no --user")
		}
		opened, err := backup.Open(arguments[0])
		if err != nil {
			return err
		}
		defer opened.Close()
		progress := &backupProgress{output: s.output}
		summary, err := opened.Restore(s.ctx, s.newBackupCluster(), options, progress)
		progress.clearBar()
		isRepeated := errors.Is(err, backup.ErrAlreadyRestored) || errors.Is(err, backup.ErrTopicAlreadyRestored)
		switch refusal, isRefusal := errors.AsType[*api.Error](err); {
		case (err == nil || isRepeated) && checkTruncation(summary) != nil:
			return fmt.Errorf("%w; the rest is restored, and the cluster can be used", checkTruncation(summary))
		case (err == nil || isRepeated) && options.Topic == "" && errors.Is(opened.CheckRestorable(), backup.ErrOlderWriter):
			return fmt.Errorf("%w; the rest is restored, and the cluster can be used", opened.CheckRestorable())
		case isRepeated:
			return s.printMessage(summary, "Nothing was changed: %v.", err)
		case isRefusal && refusal.Code == string(controller.CodeInvalidReplicaCount):
			return fmt.Errorf("%w; add nodes, or choose another count with --replicas", err)
		case err != nil:
			return err
		}
		return s.printMessage(summary, "Restored %s.%s", describeBackup(summary), describeSplitTransactions(summary))
	})
	command.Flags().IntVar(&options.ReplicaCount, "replicas", 0, "replica `count` of every topic (default: as in the backup)")
	command.Flags().StringVar(&options.Topic, "topic", "", "`name` of the only topic to restore, into a running cluster")
	command.Flags().StringVar(&options.NewName, "as", "", "new `name` for --topic")
	command.Flags().StringVar(&credentials, "credentials", "", "`policy`, required with TLS: "+api.CredentialPolicyHelp)
	command.Flags().StringArrayVar(&assignments, "set", nil, "topic setting as `NAME=VALUE`, for every topic; repeatable")
	return command
}
