package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewPasswordFileMustBeUnambiguous(t *testing.T) {
	readContent := func(content string) (string, error) {
		path := filepath.Join(t.TempDir(), "password")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return readNewPasswordFile(path)
	}
	password, err := readContent("\ufeffa secret\r\n\r\n")
	require.NoError(t, err)
	require.Equal(t, "a secret", password)
	for content, message := range map[string]string{
		"Password:\nsecret\n": "more than one line",
		"secret \r\n":         "spaces around the password",
		"secret\xe9":          "not valid UTF-8",
	} {
		_, err := readContent(content)
		require.ErrorContains(t, err, message)
		require.NotContains(t, err.Error(), "secret")
	}
}
