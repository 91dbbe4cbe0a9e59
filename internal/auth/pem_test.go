package auth

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"pacelog/internal/ids"
)

func createNodeDirectory(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, CreateCertificates(directory, CertificateRequest{Nodes: map[ids.Node][]string{1: {"localhost"}}}))
	return GetNodeDirectory(directory, 1)
}

func rewriteFile(t *testing.T, path string, change func([]byte) []byte) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, change(content), 0o600))
}

func TestPEMFilesLoadWhicheverSystemSavedThem(t *testing.T) {
	t.Parallel()
	otherAuthority, err := os.ReadFile(filepath.Join(createNodeDirectory(t), authorityFile))
	require.NoError(t, err)
	mark := []byte("\ufeff")
	for name, change := range map[string]func([]byte) []byte{
		"byte order mark": func(content []byte) []byte { return slices.Concat(mark, content) },
		"CRLF":            func(content []byte) []byte { return bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n")) },
		"UTF-16": func(content []byte) []byte {
			encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(content)
			return encoded
		},
	} {
		directory := createNodeDirectory(t)
		rewriteFile(t, filepath.Join(directory, authorityFile), func(content []byte) []byte { return slices.Concat(otherAuthority, mark, content) })
		for _, file := range []string{authorityFile, certificateFile, keyFile} {
			rewriteFile(t, filepath.Join(directory, file), change)
		}
		_, err := LoadCertificates(directory, slog.Default())
		require.NoError(t, err, name)
	}
}

func TestDamagedAuthorityIsNotSkipped(t *testing.T) {
	t.Parallel()
	for expectedError, damage := range map[string]func([]byte) []byte{
		"only 1 of its 2 PEM blocks": func(content []byte) []byte { return slices.Concat([]byte("  "), content) },
		"only 1 of its 3 PEM blocks": func(content []byte) []byte { return slices.Concat(bytes.TrimSpace(content), content) },
		"PEM block 2: x509":          func(content []byte) []byte { return bytes.Replace(content, []byte("\nMII"), []byte("\nAAA"), 1) },
		"type TRUSTED CERTIFICATE": func(content []byte) []byte {
			return bytes.ReplaceAll(content, []byte(" CERT"), []byte(" TRUSTED CERT"))
		},
	} {
		directory := createNodeDirectory(t)
		rewriteFile(t, filepath.Join(directory, authorityFile), func(content []byte) []byte { return slices.Concat(content, damage(content)) })
		_, err := LoadClientConfig(directory)
		require.ErrorContains(t, err, expectedError)
	}
}
