package mysql

import (
	"cmp"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// address is a parsed dsn.
type address struct {
	user, password, database string
	// servers holds the alternative hosts, in the order of their preference.
	servers []server
	// checksRoles is true if there are several servers, unless the dsn accepts replicas.
	checksRoles bool
	// tlsSettings is equal for two addresses with the same TLS parameters.
	tlsSettings string
}

type server struct {
	host, hostPort string
	// tls is nil for a connection in plain text.
	tls *tls.Config
}

var parameterNames = []string{"sslmode", "sslrootcert", "sslcert", "sslkey", "target_session_attrs"}

// hostListPattern splits a URL into what precedes its hosts, the hosts, and what follows them.
var hostListPattern = regexp.MustCompile(`^(\w+://[^/?#]*@)([^/?#@]*)(.*)$`)

// parseDSN reads a URL with the list of hosts and the TLS parameters of PostgreSQL. Its errors do not repeat dsn, which holds a password.
func parseDSN(dsn string, settings *config.Source) (*address, error) {
	malformedErr := errors.New("expected mysql://user:password@host:port/database, with special characters percent-encoded")
	// url.Parse accepts only one host, so the list is replaced before it.
	parts := hostListPattern.FindStringSubmatch(dsn)
	if parts == nil {
		return nil, malformedErr
	}
	parsed, err := url.Parse(parts[1] + "host" + parts[3])
	if err != nil || (parsed.Scheme != "mysql" && parsed.Scheme != "mariadb") || parsed.Fragment != "" {
		return nil, malformedErr
	}
	result := &address{user: parsed.User.Username(), database: strings.Trim(parsed.Path, "/")}
	result.password, _ = parsed.User.Password()
	parameters, err := url.ParseQuery(parsed.RawQuery)
	if err != nil || result.user == "" || result.database == "" || strings.Contains(result.database, "/") {
		return nil, malformedErr
	}
	for name := range maps.Keys(parameters) {
		if !slices.Contains(parameterNames, name) {
			return nil, errors.New("expected only the parameters " + strings.Join(parameterNames, ", "))
		}
	}
	acceptsReplicas := parameters.Has("target_session_attrs")
	if acceptsReplicas && parameters.Get("target_session_attrs") != "any" {
		return nil, errors.New("expected target_session_attrs to be any")
	}
	for entry := range strings.SplitSeq(parts[2], ",") {
		hostURL, err := url.Parse("mysql://" + entry)
		if err != nil || hostURL.Hostname() == "" {
			return nil, malformedErr
		}
		listed := server{host: hostURL.Hostname(), hostPort: net.JoinHostPort(hostURL.Hostname(), cmp.Or(hostURL.Port(), "3306"))}
		if listed.tls, err = buildTLSConfig(listed.host, parameters, settings); err != nil {
			return nil, err
		}
		result.servers = append(result.servers, listed)
	}
	result.checksRoles = len(result.servers) > 1 && !acceptsReplicas
	parameters.Del("target_session_attrs")
	result.tlsSettings = parameters.Encode()
	return result, nil
}

// buildTLSConfig defaults to sslmode=verify-full, unless host is loopback and no certificate is named.
func buildTLSConfig(host string, parameters url.Values, settings *config.Source) (*tls.Config, error) {
	files := network.TLSOptions{
		CAFile: parameters.Get("sslrootcert"), CertificateFile: parameters.Get("sslcert"), KeyFile: parameters.Get("sslkey"),
	}
	mode := parameters.Get("sslmode")
	if mode == "disable" || (mode == "" && config.IsLoopbackHost(host) && files == network.TLSOptions{}) {
		return nil, nil
	}
	if mode != "" && mode != "require" && mode != "verify-full" {
		return nil, errors.New("expected sslmode to be disable, require or verify-full")
	}
	tlsConfig, err := files.BuildConfig(settings)
	if err != nil {
		return nil, errors.New("expected sslrootcert, sslcert and sslkey to name readable PEM files, the last two together")
	}
	tlsConfig.ServerName = host
	// As in libpq, require encrypts without a verification unless a root certificate is named.
	tlsConfig.InsecureSkipVerify = mode == "require" && files.CAFile == ""
	return tlsConfig, nil
}
