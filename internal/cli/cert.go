package cli

import (
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"pacelog/internal/auth"
	"pacelog/internal/ids"
)

func newCertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create DIRECTORY NODE=HOST[,HOST]...",
		Short: "Create or renew a cluster's certificates",
		Long: `Create a certificate authority in DIRECTORY, unless it has one, and issue a certificate for each
node and for the administrator. HOST is each name or IP address at which clients reach the node.
Run the command again to add nodes or to renew; nodes reload their files without a restart.`,
		Example: "  pacelog cert create certs 1=node1.example.com 2=node2.example.com 3=node3.example.com,192.0.2.3",
		Args:    requireArguments("DIRECTORY", "NODE=HOST..."),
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
	return newParentCommand("cert", "Create TLS certificates", command)
}
