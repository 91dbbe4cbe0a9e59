package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node"
)

func TestParseMount(t *testing.T) {
	const mountInfo = "2 1 8:1 / / rw - ext4 /dev/sda1 rw\n25 2 8:17 /node /var/lib/pacelog rw,noatime shared:1 - xfs /dev/sdb1 rw\n"
	require.Equal(t, node.Mount{Point: "/var/lib/pacelog", Root: "/node"}, parseMount("pos:\t0\nmnt_id:\t25\nino:\t128\n", mountInfo))
	require.Equal(t, node.Mount{Point: "/", Root: "/"}, parseMount("mnt_id:\t2\n", mountInfo))
	require.Zero(t, parseMount("", mountInfo))
}
