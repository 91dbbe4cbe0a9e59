package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverlayHasEveryEditOfOneFile(t *testing.T) {
	root := t.TempDir()
	sourcePath := filepath.Join(root, "internal", "example", "example.go")
	require.NoError(t, os.MkdirAll(filepath.Dir(sourcePath), 0o700))
	require.NoError(t, os.WriteFile(sourcePath, []byte("first second"), 0o600))
	overlayPath, err := mutation{"example", []edit{{"example", "first", "1"}, {"example", "second", "2"}}}.writeOverlay(root, t.TempDir())
	require.NoError(t, err)
	encoded, err := os.ReadFile(overlayPath)
	require.NoError(t, err)
	var overlay struct{ Replace map[string]string }
	require.NoError(t, json.Unmarshal(encoded, &overlay))
	edited, err := os.ReadFile(overlay.Replace[sourcePath])
	require.NoError(t, err)
	require.Equal(t, "1 2", string(edited))
}
