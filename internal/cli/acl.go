package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/controller"
)

func newACLCommand() *cobra.Command {
	return newParentCommand("acl", "Grant or deny users rights on topics, consumer groups and the cluster",
		newACLChangeCommand(&cobra.Command{
			Use:   "add USER RIGHT NAME",
			Short: "Grant or deny a right",
			Long: `Grant a right on exactly the topic NAME or, with --type, on another kind of resource. With --prefix, it
covers every name of that type that starts with NAME. Whatever is not granted is denied, and --deny
overrides every grant.

USER is a name, or a name prefix followed by *. RIGHT is produce, consume, create, delete, alter,
describe, describe-configs, alter-configs, or admin, which includes the others. NAME '' without --type
covers everything, and admin on it is the right to operate the cluster.`,
			Example: `  pacelog acl add 'truck-*' produce telemetry
  pacelog acl add pipeline consume shipments. --prefix
  pacelog acl add pipeline consume invoicing --type consumer-group
  pacelog acl add pipeline consume shipments.pii --deny
  pacelog acl add operator admin ''`,
		}, "Added", (*api.Client).AddACL),
		newAdminCommand(&cobra.Command{
			Use:     "list",
			Short:   "List the granted and denied rights",
			Example: "  pacelog acl list",
		}, func(s *session, _ []string) error {
			_, err := show(s, func() (*api.ACLs, error) { return s.client.ListACLs(s.ctx) }, func(w io.Writer, list *api.ACLs) {
				s.warnIfUnconfirmed(list.IsUnconfirmed)
				renderACLs(w, list)
			})
			return err
		}),
		newACLChangeCommand(&cobra.Command{
			Use:     "remove USER RIGHT NAME",
			Short:   "Remove an ACL, given with the type, pattern and effect that acl list shows",
			Example: "  pacelog acl remove 'truck-*' produce telemetry\n  pacelog acl remove pipeline consume shipments --type any --prefix",
		}, "Removed", (*api.Client).RemoveACL))
}

func newACLChangeCommand(command *cobra.Command, verb string, change func(*api.Client, context.Context, api.ACL) error) *cobra.Command {
	var resourceType string
	var isPrefix, isDenied bool
	command.Flags().StringVar(&resourceType, "type", string(controller.TopicResource), "`type` of NAME: topic, consumer-group, transactional-id, cluster with NAME '', or any for a prefix of all")
	command.Flags().BoolVar(&isDenied, "deny", false, "the ACL denies the right, whatever others grant")
	command.Flags().BoolVar(&isPrefix, "prefix", false, "cover every name that starts with NAME")
	return newAdminCommand(command, func(s *session, arguments []string) error {
		acl := api.ACL{User: arguments[0], Right: controller.Right(arguments[1]), IsDenied: isDenied}
		resource := controller.Resource{Type: controller.ResourceType(resourceType), Name: arguments[2], IsPrefix: isPrefix}
		switch {
		case resource.Name == "" && !command.Flags().Changed("type"):
		case resource.Type == controller.AnyResource && isPrefix:
			acl.TopicPrefix = resource.Name
		case resource.Type != controller.AnyResource && controller.Admin.IsApplicable(resource.Type):
			acl.Resource = resource
		default:
			return fmt.Errorf("--type %.40q must be topic, consumer-group, transactional-id or cluster, or any together with --prefix", resourceType)
		}
		if err := changeACLParts(acl, func(part api.ACL) error { return change(s.client, s.ctx, part) }); err != nil {
			return err
		}
		return s.printMessage(acl, "%s the ACL: %s %s to %s on %s.", verb, getEffect(acl), acl.User, acl.Right, acl.GetResource())
	})
}

// changeACLParts calls change with acl or, if no ACL of the type any can have its right, with one ACL for each type that
// has it. An absent part is an error only if all are. An unknown outcome, which one unreachable node causes for every
// revocation, does not keep the later parts from their change.
func changeACLParts(acl api.ACL, change func(api.ACL) error) (absence error) {
	parts := acl.ListTypedParts()
	if acl.Right.IsApplicable(acl.GetResource().Type) || len(parts) == 0 {
		return change(acl)
	}
	hasChanged := false
	var unconfirmed error
	for _, part := range parts {
		err := change(part)
		switch refusal, isRefusal := errors.AsType[*api.Error](err); {
		case err == nil:
			hasChanged = true
		case isRefusal && refusal.Code == string(controller.CodeNotFound):
			absence = err
		case isRefusal && refusal.Code == api.CodeOutcomeUnknown:
			unconfirmed = err
		default:
			return fmt.Errorf("%s: %w", part.Resource, err)
		}
	}
	if hasChanged || unconfirmed != nil {
		return unconfirmed
	}
	return absence
}

func getEffect(acl api.ACL) string {
	if acl.IsDenied {
		return "deny"
	}
	return "allow"
}

func renderACLs(w io.Writer, list *api.ACLs) {
	writeRow(w, "USER", "RIGHT", "TYPE", "PATTERN", "NAME", "EFFECT")
	for _, acl := range list.ACLs {
		resource, pattern := acl.GetResource(), "literal"
		if resource.IsPrefix {
			pattern = "prefix"
		}
		writeRow(w, acl.User, acl.Right, resource.Type, pattern, fmt.Sprintf("%q", resource.Name), getEffect(acl))
	}
}
