package check

import (
	"crypto/tls"
	"os"
	"path/filepath"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

// checkNode reports the settings besides the sources' own with which a node would not start. It creates no file.
func (r *Report) checkNode(settings *config.Config) {
	if _, err := token.LoadKeyRing(settings.TokenKeyFile); err != nil {
		r.Findings.addFault("", "token_key_file: a file from `fedsearch keygen`", "%v", err)
	}
	if settings.TLS.CertFile != "" {
		if _, err := tls.LoadX509KeyPair(settings.TLS.CertFile, settings.TLS.KeyFile); err != nil {
			r.Findings.addFault("", "tls.cert_file and tls.key_file", "%v", err)
		}
	}
	if path := settings.AuditLog; path != "" && path != config.AuditLogStdout && (isDirectory(path) || !isDirectory(filepath.Dir(path))) {
		r.Findings.addFault("", "audit_log", "audit_log %s is not a file in an existing directory", path)
	}
	if _, err := settings.ResolveDebugAddress(); err != nil {
		r.Findings.addFault("", "debug_listen", "%v", err)
	}
	var names []string
	for index := range settings.Sources {
		names = append(names, settings.Sources[index].Name)
	}
	if _, err := token.NewDirectory(names); err != nil {
		r.Findings.addFault("", "name", "%v", err)
	}
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}
