package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func newCertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create DIRECTORY [NODE=HOST[,HOST]...]",
		Short: "Create or renew a cluster's certificates",
		Long: `Create a certificate authority in DIRECTORY, unless it has one, and issue a certificate for each
node and for the administrator. HOST is each name or IP address at which clients reach the node.
Run the command again to add nodes or to renew; nodes reload their files without a restart.
With no NODE, only the administrator's certificate is renewed.`,
		Example: "  pacelog cert create certs 1=node1.example.com 2=node2.example.com 3=node3.example.com,192.0.2.3",
		Args:    requireArguments("DIRECTORY", "[NODE=HOST...]"),
	}
	output := addOutputFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		directory := arguments[0]
		request := auth.CertificateRequest{Nodes: map[ids.Node][]string{}}
		directories := map[ids.Node]string{}
		if strings.Contains(directory, "=") {
			return fmt.Errorf("missing DIRECTORY before %q; usage: %s", directory, command.UseLine())
		}
		for _, argument := range arguments[1:] {
			idText, hosts, _ := strings.Cut(argument, "=")
			id, err := parseNodeID(idText)
			if err != nil || hosts == "" {
				return fmt.Errorf("%q does not have the form NODE=HOST, such as 1=node1.example.com", argument)
			}
			request.Nodes[id] = append(request.Nodes[id], splitList([]string{hosts})...)
			directories[id] = auth.GetNodeDirectory(directory, id)
		}
		if err := auth.CreateCertificates(directory, request); err != nil {
			return err
		}
		result := map[string]any{"nodes": directories, "admin": auth.GetAdminDirectory(directory)}
		return output.print(result, func(w io.Writer) {
			for _, id := range slices.Sorted(maps.Keys(directories)) {
				writeRow(w, directories[id], fmt.Sprintf("copy to node %d, for 'pacelog serve --tls-dir'", id))
			}
			writeRow(w, auth.GetAdminDirectory(directory), "the administrator's --tls-dir")
			writeRow(w, filepath.Join(directory, "ca.crt"), "give to clients")
			writeRow(w, filepath.Join(directory, "ca.key"), "keep off the nodes; it issues certificates")
		})
	}
	return newParentCommand("cert", "Create and revoke TLS certificates", command, newCertRevokeCommand())
}

func newCertRevokeCommand() *cobra.Command {
	return addForceFlag(newAdminCommand(&cobra.Command{
		Use:   "revoke",
		Short: "Revoke every admin certificate that is older than the one in --tls-dir",
		Long: `Revoke every admin certificate that is older than the one in --tls-dir, and close their connections.
Issue a new one first. The revoked certificates are not needed, and node certificates are not affected.`,
		Example: `  pacelog cert create certs
  pacelog cert revoke --tls-dir certs/admin`,
	}, func(s *session, _ []string) error {
		if s.connection.tlsConfig == nil || len(s.connection.tlsConfig.Certificates) == 0 || !auth.IsAdminCertificate(s.connection.tlsConfig.Certificates[0].Leaf) {
			return errors.New("--tls-dir must hold the admin certificate to keep, and --user must not be given")
		}
		cutoff := formatTime(s.connection.tlsConfig.Certificates[0].Leaf.NotBefore)
		if err := s.confirm("Admin certificates whose validity begins before %s will stop working. The one in %s stays valid.", cutoff, s.connection.tlsDirectory); err != nil {
			return err
		}
		result := map[string]string{controller.AdminCertificateCutoffSetting: cutoff}
		if _, err := s.client.AlterSettings(s.ctx, api.AlterSettingsRequest{Set: result}); err != nil {
			return err
		}
		return s.printMessage(result, "Revoked the admin certificates whose validity begins before %s.\nCheck 'pacelog user list' and 'pacelog acl list' for entries that their holders added.", cutoff)
	}))
}
