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
	return newParentCommand("backup", "Copy a running cluster to a directory, and restore it into a new cluster",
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
	return &backup.Cluster{Client: s.client, Connect: s.connection.newNodeClient, IsTransient: isTransient, Timeout: s.connection.timeout}
}

func describeBackup(summary *backup.Summary) string {
	return fmt.Sprintf("%s (%s) as of %s", formatCount(summary.GroupCount, "group"), formatBytes(summary.SizeBytes),
		summary.StartTime.Format(time.RFC3339))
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
		if progress.clearBar(); err != nil {
			return err
		}
		return s.printMessage(summary, "Backed up %s; copied %s.%s",
			describeBackup(summary), formatBytes(summary.CopiedBytes), describeTruncation(summary))
	})
	command.Flags().BoolVar(&options.SkipChecksums, "skip-checksums", false,
		"check only the sizes of the files that are kept, instead of reading them")
	return command
}

func describeTruncation(summary *backup.Summary) string {
	if len(summary.TruncatedGroups) == 0 {
		return ""
	}
	return fmt.Sprintf("\nRetention deleted records of %s (first: %s) before they were copied; raise it, or back up under less load.",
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
		return progress.output.printMessage(summary, "The backup is intact: %s.", describeBackup(summary))
	}
	return command
}

func newBackupRestoreCommand() *cobra.Command {
	var options backup.RestoreOptions
	var assignments []string
	command := newAdminCommand(&cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Load a backup into a new cluster",
		Long: `Verify a backup, load it into an initialized cluster of any size that has never had a topic, and wait until
every replica holds it. An interrupted run continues when it is repeated, with the flags of the first.
Retention counts from the original appends, so records of an old backup expire at once unless --set extends it.`,
		Example: "  pacelog backup restore /mnt/backup/pacelog\n  pacelog backup restore /mnt/backup/pacelog --replicas 1 --set retention.ms=-1",
	}, func(s *session, arguments []string) (err error) {
		if options.TopicConfig, err = parseAssignments(assignments); err != nil {
			return fmt.Errorf("--set: %w", err)
		}
		opened, err := backup.Open(arguments[0])
		if err != nil {
			return err
		}
		defer opened.Close()
		progress := &backupProgress{output: s.output}
		summary, err := opened.Restore(s.ctx, s.newBackupCluster(), options, progress)
		progress.clearBar()
		switch refusal, isRefusal := errors.AsType[*api.Error](err); {
		case errors.Is(err, backup.ErrAlreadyRestored):
			return s.printMessage(summary, "Nothing was changed: %v.", err)
		case isRefusal && refusal.Code == string(controller.CodeInvalidReplicaCount):
			return fmt.Errorf("%w; add nodes, or choose another count with --replicas", err)
		case err != nil:
			return err
		}
		return s.printMessage(summary, "Restored %s.", describeBackup(summary))
	})
	command.Flags().IntVar(&options.ReplicaCount, "replicas", 0, "replica `count` of every topic (default: as in the backup)")
	command.Flags().StringArrayVar(&assignments, "set", nil, "topic setting as `NAME=VALUE`, for every topic; repeatable")
	return command
}
