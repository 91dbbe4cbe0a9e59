package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/controller"
)

func newACLCommand() *cobra.Command {
	return newParentCommand("acl", "Grant users rights on topics by name prefix",
		newACLChangeCommand(&cobra.Command{
			Use:   "add USER RIGHT PREFIX",
			Short: "Grant a right on the topics whose names start with a prefix",
			Long: `Grant a right on the topics, and the consumer groups, whose names start with PREFIX. Whatever is not
granted is denied.

USER is a name, or a name prefix followed by *. RIGHT is produce, consume or admin; admin includes
the others, and admin on the empty prefix is the right to operate the cluster.`,
			Example: `  pacelog acl add 'truck-*' produce telemetry
  pacelog acl add pipeline consume telemetry
  pacelog acl add operator admin ''`,
		}, "Granted", (*api.Client).AddACL),
		newAdminCommand(&cobra.Command{
			Use:     "list",
			Short:   "List the granted rights",
			Example: "  pacelog acl list",
		}, func(s *session, _ []string) error {
			_, err := show(s, func() (*api.ACLs, error) { return s.client.ListACLs(s.ctx) }, func(w io.Writer, list *api.ACLs) {
				s.warnIfUnconfirmed(list.IsUnconfirmed)
				renderACLs(w, list)
			})
			return err
		}),
		newACLChangeCommand(&cobra.Command{
			Use:     "remove USER RIGHT PREFIX",
			Short:   "Remove a right, given exactly as it was granted",
			Example: "  pacelog acl remove 'truck-*' produce telemetry",
		}, "Removed", (*api.Client).RemoveACL))
}

func newACLChangeCommand(command *cobra.Command, verb string, change func(*api.Client, context.Context, api.ACL) error) *cobra.Command {
	return newAdminCommand(command, func(s *session, arguments []string) error {
		acl := api.ACL{User: arguments[0], Right: controller.Right(arguments[1]), TopicPrefix: arguments[2]}
		if err := change(s.client, s.ctx, acl); err != nil {
			return err
		}
		scope := fmt.Sprintf("topics that start with %q", acl.TopicPrefix)
		if acl.TopicPrefix == "" {
			scope = "all topics"
		}
		return s.printMessage(acl, "%s the right of %s to %s on %s.", verb, acl.User, acl.Right, scope)
	})
}

func renderACLs(w io.Writer, list *api.ACLs) {
	writeRow(w, "USER", "RIGHT", "PREFIX")
	for _, acl := range list.ACLs {
		writeRow(w, acl.User, acl.Right, fmt.Sprintf("%q", acl.TopicPrefix))
	}
}
