package node

import (
	"context"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/query/people"
	"github.com/fedsearch/fedsearch/internal/service/audit"
	"github.com/fedsearch/fedsearch/internal/service/auth"
	"github.com/fedsearch/fedsearch/internal/service/daemon"
	"github.com/fedsearch/fedsearch/internal/service/fleet"
	"github.com/fedsearch/fedsearch/internal/service/server"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	// New connection pools serve once their handshakes and logins have ended, within these bounds. The first lets every pool
	// start to dial. The second keeps a source that is down from holding a node out of service.
	minWarmupDelay      = 400 * time.Millisecond
	maxWarmupDelay      = 3 * time.Second
	warmupPollInterval  = 20 * time.Millisecond
	keyFingerprintBytes = 4
)

// generation is everything that is built from one version of the files. It is immutable once built.
type generation struct {
	config       config.Config
	keys         *token.KeyRing
	catalog      *catalog.Catalog
	certificate  *tls.Certificate
	provider     *auth.Provider
	sourceByName map[string]*openSource
	backend      *server.Backend
	fleet        fleet.Settings
}

// buildGeneration reuses the parts of previous whose settings are unchanged. It records in files what it has read.
func (n *node) buildGeneration(settings *config.Config, previous *generation, files daemon.FileSet) (*generation, error) {
	if settings.Auth.Mode == config.AuthModeNone && !n.listenAddress.IP.IsLoopback() && !n.options.AllowUnauthenticatedNetwork {
		return nil, fmt.Errorf("auth.mode is none, so every host that reaches %s could read every source; "+
			"listen on a loopback address, use mode oidc, or pass --allow-unauthenticated-network", n.initialConfig.Listen)
	}
	g := &generation{
		config: *settings, sourceByName: map[string]*openSource{},
		backend: &server.Backend{CompressResponses: settings.CompressResponses, SlowPageThreshold: settings.SlowPageThreshold},
	}
	g.backend.Gate = n.gate
	g.backend.GetSourceHealth = g.getSourceHealth
	for _, step := range []func() error{
		func() error { return g.loadKeys(files) },
		func() error { return g.buildAccess(previous) },
		func() error { return g.buildEngine(n, previous, files) },
	} {
		if err := step(); err != nil {
			g.close(previous)
			return nil, err
		}
	}
	return g, nil
}

func (g *generation) loadKeys(files daemon.FileSet) (err error) {
	g.keys, err = token.LoadKeyRing(files.Add(g.config.TokenKeyFile))
	if err != nil || g.config.TLS.CertFile == "" {
		return err
	}
	certificate, err := tls.LoadX509KeyPair(files.Add(g.config.TLS.CertFile), files.Add(g.config.TLS.KeyFile))
	if err != nil {
		return fmt.Errorf("load tls.cert_file and tls.key_file: %w", err)
	}
	g.certificate = &certificate
	return nil
}

func (g *generation) buildAccess(previous *generation) (err error) {
	g.backend.UserLimiter = auth.NewUserLimiter(g.config.UserLimits)
	if previous.backend != nil && previous.config.UserLimits == g.config.UserLimits {
		g.backend.UserLimiter = previous.backend.UserLimiter
	}
	// The file is always opened again, so that SIGHUP completes a log rotation.
	if g.config.AuditLog != "" {
		g.backend.AuditLog, err = audit.Open(g.config.AuditLog)
		if err != nil {
			return err
		}
	}
	if g.config.Auth.Mode == config.AuthModeNone {
		listenHost, _, _ := net.SplitHostPort(g.config.Listen)
		hostName, _ := os.Hostname() // Without it, the name must be in allowed_hosts.
		g.backend.Authenticator = auth.NewAnonymous(slices.Concat(g.config.Auth.AllowedHosts, []string{listenHost, hostName}))
		return nil
	}
	g.provider = previous.provider
	if previous.config.Auth.Issuer != g.config.Auth.Issuer {
		g.provider = auth.NewProvider(g.config.Auth.Issuer)
	}
	g.backend.Authenticator, err = auth.NewOIDC(g.config.Auth.OIDC, g.provider, g.keys, g.config.ListSourceNames())
	return err
}

func (g *generation) buildEngine(n *node, previous *generation, files daemon.FileSet) (err error) {
	environment := source.Environment{FleetSize: g.config.FleetSize, HasPeers: g.config.Peers.IsSet(), Timeout: g.config.SourceTimeout}
	environment.MaxFileMemoryBytes = source.ComputeMaxFileMemory(n.initialConfig.MemoryLimit, environment.HasPeers)
	options := engine.Options{Keys: g.keys, Limiter: n.limiter}
	if g.config.PeopleFile != "" {
		if options.People, err = people.Load(files.Add(g.config.PeopleFile)); err != nil {
			return err
		}
	}
	for index := range g.config.Sources {
		settings := &g.config.Sources[index]
		opened := previous.sourceByName[settings.Name]
		if opened == nil || !opened.isCurrent(settings, environment) {
			opened, err = n.newOpenSource(settings, environment, opened, files)
			if err != nil {
				return err
			}
		}
		files.Merge(opened.files)
		g.sourceByName[settings.Name] = opened
		options.Sources = append(options.Sources, &opened.Source)
		if opened.fleetSource != nil {
			g.fleet.Sources = append(g.fleet.Sources, opened.fleetSource)
		}
	}
	g.fleet.Peers = g.config.Peers
	g.fleet.Credentials, err = fleet.DeriveCredentials(g.keys, g.certificate != nil)
	if err != nil {
		return err
	}
	catalogPath := files.Add(catalog.GetPath(n.options.ConfigPath))
	if options.Catalog, err = catalog.Load(catalogPath); err != nil {
		return err
	}
	created, err := engine.New(options)
	if err != nil {
		return err
	}
	g.backend.Engine, g.catalog = created, options.Catalog
	if names := created.ListStaleSources(); len(names) > 0 {
		n.logger.Warn("the source catalog lacks the present settings of some sources, so new large searches of them are refused; "+
			"run `"+catalog.Command+"`", "path", catalogPath, "source_count", len(names), "first_source", names[0])
	}
	return nil
}

// activate makes g serve new requests.
func (n *node) activate(g *generation) {
	_ = n.logLevel.UnmarshalText([]byte(g.config.LogLevel)) // The configuration is validated.
	n.current.Store(g)
	for _, opened := range g.sourceByName {
		opened.Policy.ApplyLimits()
	}
	n.fleet.Configure(g.fleet)
	n.server.SetBackend(g.backend)

	if err := g.config.GrantError; err != nil {
		n.reloadStatus.Set(0)
		n.logger.Error("the configuration is in effect, but a group with an invalid exclusion gains no source, and the node would not start", "error", err)
	} else {
		n.reloadStatus.Set(1)
	}
	n.keyInfo.Reset()
	role := "seal"
	for _, fingerprint := range g.keys.DeriveKeys("fingerprint", keyFingerprintBytes) {
		n.keyInfo.WithLabelValues(hex.EncodeToString(fingerprint), role).Set(1)
		role = "open"
	}
}

// warm starts to maintain the new connection pools, and waits for their first connections.
func (g *generation) warm(ctx context.Context) {
	hasNewPool := false
	for _, opened := range g.sourceByName {
		hasStarted := opened.startWarming()
		hasNewPool = hasNewPool || hasStarted
	}
	if !hasNewPool {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxWarmupDelay)
	defer cancel()
	err := sleep.For(ctx, minWarmupDelay)
	for err == nil && network.IsDialing() {
		err = sleep.For(ctx, warmupPollInterval)
	}
}

// close releases what g does not share with kept, which may be nil.
func (g *generation) close(kept *generation) {
	for name, opened := range g.sourceByName {
		if kept == nil || kept.sourceByName[name] != opened {
			opened.close()
		}
	}
	if g.backend.AuditLog != nil {
		_ = g.backend.AuditLog.Close() // Writes are unbuffered, and each has reported its own error.
	}
}
