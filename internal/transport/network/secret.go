package network

import (
	"fmt"
	"os"
	"strings"

	"github.com/fedsearch/fedsearch/internal/config"
)

// ReadSecret returns value or the content of path. name is the configuration key of value.
func ReadSecret(settings *config.Source, name, value, path string) (string, error) {
	if (value == "") == (path == "") {
		return "", fmt.Errorf("set exactly one of %s and %s_file", name, name)
	}
	if path == "" {
		return value, nil
	}
	content, err := os.ReadFile(settings.ResolvePath(path))
	if err != nil {
		return "", fmt.Errorf("%s_file: %w", name, err)
	}
	secret := trimFileText(content)
	if secret == "" {
		return "", fmt.Errorf("%s_file: %s is empty", name, path)
	}
	return secret, nil
}

// trimFileText removes the byte order mark and the surrounding white space that editors add.
func trimFileText(content []byte) string {
	return strings.TrimSpace(strings.TrimPrefix(string(content), "\uFEFF"))
}
