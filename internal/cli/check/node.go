package check

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/query/people"
)

// checkNode reports the settings besides the sources' own with which a node would not start. It creates no file.
func (r *Report) checkNode(settings *config.Config) {
	if _, err := token.LoadKeyRing(settings.TokenKeyFile); err != nil {
		r.Findings.addFault("", "token_key_file: a file from `fedsearch keygen`", "%v", err)
	}
	r.checkCertificate(settings.TLS.CertFile, settings.TLS.KeyFile)
	if path := settings.AuditLog; path != "" && path != config.AuditLogStdout {
		r.checkAuditLog(path)
	}
	if settings.PeopleFile != "" {
		if _, err := people.Load(settings.PeopleFile); err != nil {
			r.Findings.addFault("", "people_file", "%v", err)
		}
	}
	if _, err := config.ResolveDebugAddress(settings.DebugListen); err != nil {
		r.Findings.addFault("", "debug_listen", "%v", err)
	}
}

// checkAuditLog reports a file that this user can neither write nor create.
func (r *Report) checkAuditLog(path string) {
	err := unix.Access(path, unix.W_OK)
	if errors.Is(err, fs.ErrNotExist) {
		err = unix.Access(filepath.Dir(path), unix.W_OK|unix.X_OK)
	}
	if isDirectory(path) || !isDirectory(filepath.Dir(path)) {
		r.Findings.addFault("", "audit_log", "audit_log %s is not a file in an existing directory", path)
	} else if err != nil {
		r.Findings.addFault("", "audit_log", "audit_log %s cannot be written: %v", path, err)
	}
}

// checkCatalog reports a catalog that is damaged or stale, and returns the directory that a node would have, or nil.
func (r *Report) checkCatalog(configPath string, probers []*prober) *token.Directory {
	var inputs []plan.Input
	for _, p := range probers {
		if p.connector != nil {
			inputs = append(inputs, plan.Input{Name: p.settings.Name, Connector: p.connector})
		}
	}
	sourceCatalog, err := catalog.Load(catalog.GetPath(configPath))
	if err != nil {
		r.Findings.addFault("", "", "%v", err)
	}
	directory, err := token.NewCatalogDirectory(inputs, sourceCatalog)
	if err != nil {
		r.Findings.addFault("", "name", "%v", err)
		return nil
	}
	if names := directory.ListStaleNames(); len(names) > 0 {
		r.Findings.addFault("", "", "the source catalog lacks the present settings of %d sources, such as %q: run `%s`",
			len(names), names[0], catalog.Command)
		return nil
	}
	return directory
}

// checkCertificate reports a server certificate that cannot be loaded, or that clients refuse at this time. certFile may be empty.
func (r *Report) checkCertificate(certFile, keyFile string) {
	if certFile == "" {
		return
	}
	certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		r.Findings.addFault("", "tls.cert_file and tls.key_file", "%v", err)
	} else if leaf, now := certificate.Leaf, time.Now(); now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		r.Findings.addFault("", "tls.cert_file", "the certificate in %s is valid only from %s to %s",
			certFile, leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}
