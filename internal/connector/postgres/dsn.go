package postgres

import (
	"context"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

var (
	sslModePattern = regexp.MustCompile(`(^|[\s?&])sslmode\s*=`)
	urlPattern     = regexp.MustCompile(`^postgres(ql)?://`)
)

// parseDSN defaults to sslmode=verify-full if a host is remote. The default of libpq, prefer, accepts any certificate
// and falls back on plain text.
func parseDSN(dsn string) (*pgconn.Config, error) {
	parsed, err := pgconn.ParseConfig(dsn)
	if err != nil || sslModePattern.MatchString(dsn) || os.Getenv("PGSSLMODE") != "" {
		return parsed, err
	}
	isRemote := func(server *pgconn.FallbackConfig) bool {
		networkName, _ := pgconn.NetworkAddress(server.Host, server.Port)
		return networkName != "unix" && !config.IsLoopbackHost(server.Host)
	}
	if !isRemote(&pgconn.FallbackConfig{Host: parsed.Host}) && !slices.ContainsFunc(parsed.Fallbacks, isRemote) {
		return parsed, nil
	}
	separator := " "
	if urlPattern.MatchString(dsn) {
		// A password may hold a question mark.
		separator = "?"
		if strings.Contains(dsn[strings.Index(dsn, "@")+1:], "?") {
			separator = "&"
		}
	}
	return pgconn.ParseConfig(strings.TrimRight(dsn, "&") + separator + "sslmode=verify-full")
}

// splitHosts returns a configuration for each host. With sslmode=prefer, that includes its fallback without TLS.
func splitHosts(connectionConfig *pgconn.Config) (hostConfigs []*pgconn.Config) {
	first := &pgconn.FallbackConfig{Host: connectionConfig.Host, Port: connectionConfig.Port, TLSConfig: connectionConfig.TLSConfig}
	var last *pgconn.Config
	for _, listed := range slices.Concat([]*pgconn.FallbackConfig{first}, connectionConfig.Fallbacks) {
		if last != nil && listed.Host == last.Host && listed.Port == last.Port {
			last.Fallbacks = append(last.Fallbacks, listed)
			continue
		}
		last = new(*connectionConfig)
		last.Host, last.Port, last.TLSConfig, last.Fallbacks = listed.Host, listed.Port, listed.TLSConfig, nil
		hostConfigs = append(hostConfigs, last)
	}
	return hostConfigs
}

// configureProxy leaves the resolution of the host to the proxy, if there is one.
func configureProxy(connectionConfig *pgconn.Config, proxy network.Proxy) error {
	dialer, err := proxy.BuildDialer()
	if dialer.ProxyURL != nil {
		connectionConfig.DialFunc = dialer.DialContext
		connectionConfig.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	}
	return err
}
