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

// countHosts counts a host once, although sslmode=prefer gives it a fallback without TLS.
func countHosts(connectionConfig *pgconn.Config) int {
	count, host, port := 1, connectionConfig.Host, connectionConfig.Port
	for _, fallback := range connectionConfig.Fallbacks {
		if fallback.Host != host || fallback.Port != port {
			count, host, port = count+1, fallback.Host, fallback.Port
		}
	}
	return count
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
