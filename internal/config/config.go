// Package config reads and validates the configuration file.
package config

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// DefaultListen is the default of `listen`.
const DefaultListen = "127.0.0.1:8080"

// AuditLogStdout is the value of `audit_log` that selects the standard output instead of a file.
const AuditLogStdout = "stdout"

const (
	maxSourceCount = 1000
	maxFleetSize   = 100_000
	// A memory_limit from minAcceptedMemoryLimit up to minMemoryLimit is raised: an idle process exceeds the former.
	minAcceptedMemoryLimit = 32 << 20
	minMemoryLimit         = 64 << 20
	maxMemoryLimit         = 1 << 42
)

// Config is a validated configuration, with defaults applied and paths made absolute.
type Config struct {
	Listen       string `yaml:"listen"`
	TLS          TLS    `yaml:"tls"`
	TokenKeyFile string `yaml:"token_key_file"`
	Auth         Auth   `yaml:"auth"`
	// PeopleFile gives the identifiers of each name after person:. It is optional.
	PeopleFile string `yaml:"people_file"`
	// UserLimits bounds the requests of one caller on one node.
	UserLimits Limits `yaml:"user_limits"`
	// AuditLog is a file path, AuditLogStdout, or empty for no audit log.
	AuditLog string `yaml:"audit_log"`
	LogLevel string `yaml:"log_level"`
	// DebugListen serves CPU profiles on a loopback address. It is off by default because it opens a port without
	// authentication; set it while investigating CPU use. See journal/decisions/request-path.md.
	DebugListen string `yaml:"debug_listen"`
	// CompressResponses sends pages and exports with gzip to clients that accept it. It is off by default because
	// it costs more CPU than the rest of the handler; set it where the links to the clients are slow. See
	// journal/decisions/request-path.md.
	CompressResponses bool `yaml:"compress_responses"`
	// DrainDelay is how long a node keeps accepting requests after SIGTERM while /readyz fails.
	DrainDelay time.Duration `yaml:"drain_delay"`
	// MemoryLimit bounds the whole process, in bytes.
	MemoryLimit int64 `yaml:"-"`
	// MemoryLimitWarning is empty unless the file's memory_limit was raised to the minimum.
	MemoryLimitWarning string `yaml:"-"`
	// GrantError names the exclusions that match no source. Their groups have only the sources that both this file and the previous one grant.
	GrantError error `yaml:"-"`
	// SourceTimeout bounds one source request, retries included.
	SourceTimeout time.Duration `yaml:"source_timeout"`
	// SlowPageThreshold is the duration above which a page logs its profile. Zero logs none.
	SlowPageThreshold time.Duration `yaml:"slow_page_threshold"`
	// FleetSize divides each source's Limits. It is 1 with Peers, because one owner then applies them.
	FleetSize int   `yaml:"fleet_size"`
	Peers     Peers `yaml:"-"`
	// Sources is sorted by name.
	Sources []Source `yaml:"-"`
}

// TLS names the PEM files of the listener. Both are empty for plain HTTP.
type TLS struct {
	CertFile string `yaml:"cert_file"`
	KeyFile  string `yaml:"key_file"`
}

// configEntry is the top-level YAML mapping without `sources`.
type configEntry struct {
	Config          `yaml:",inline"`
	MemoryByteCount ByteSize `yaml:"memory_limit"`
}

// Load reads and validates the file at path. The type-specific keys of a source are validated when its
// connector is opened. A fault in the content is an *Error.
func Load(path string) (*Config, error) { return Reload(path, nil) }

// Reload is Load for a node that runs with previous, which is nil at its start. It may set GrantError.
func Reload(path string, previous *Config) (*Config, error) {
	data, err := readFile(path)
	if err != nil {
		return nil, err
	}
	return parseConfig(path, data, previous)
}

func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the configuration: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read the configuration: %w", err)
	}
	return data, nil
}

func parseConfig(path string, data []byte, previous *Config) (*Config, error) {
	root, err := parseDocument(path, data)
	if err != nil {
		return nil, err
	}
	entry := configEntry{MemoryByteCount: 512 << 20, Config: Config{
		Listen:            DefaultListen,
		LogLevel:          "info",
		SourceTimeout:     5 * time.Second,
		SlowPageThreshold: 2 * time.Second,
		FleetSize:         1,
		Auth: Auth{OIDC: OIDC{
			Scopes: []string{"openid", "profile", "email"}, GroupsClaim: "groups", SessionLifetime: 15 * time.Minute,
		}},
	}}
	if err := root.decodeStruct(reflect.ValueOf(&entry).Elem(), []string{"peers", "sources"}); err != nil {
		return nil, err
	}
	c := &entry.Config
	c.MemoryLimit = int64(entry.MemoryByteCount)
	if err := cmp.Or(c.validate(root), c.Peers.decode(root.find("peers")), c.decodeSources(root.find("sources"))); err != nil {
		return nil, err
	}
	if err := c.validateGrants(root.find("auth", "grants"), previous); err != nil {
		return nil, err
	}
	if c.Peers.IsSet() {
		c.FleetSize = 1
	}
	// In mode none a caller is an IP address, which a whole office or a balancer can share.
	if c.Auth.Mode == AuthModeOIDC && root.find("user_limits").isNull() {
		c.UserLimits = Limits{MaxConcurrency: 32, RequestsPerSecond: 100}
	}
	for _, field := range []*string{&c.TokenKeyFile, &c.PeopleFile, &c.TLS.CertFile, &c.TLS.KeyFile} {
		*field = resolvePath(path, *field)
	}
	if c.AuditLog != AuditLogStdout {
		c.AuditLog = resolvePath(path, c.AuditLog)
	}
	return c, nil
}

func (c *Config) validate(root element) error {
	if c.TokenKeyFile == "" {
		return root.find("token_key_file").errorf("a value is required; create the file with `fedsearch keygen > token.keys`")
	}
	return cmp.Or(
		c.validateProcess(root),
		checkAddress(root.find("debug_listen"), c.DebugListen),
		checkRange(root.find("fleet_size"), c.FleetSize, 1, maxFleetSize),
		c.UserLimits.validate(root.find("user_limits")),
		c.Auth.validate(root.find("auth")),
	)
}

// validateProcess checks the keys that a gateway has too.
func (c *Config) validateProcess(root element) error {
	if (c.TLS.CertFile == "") != (c.TLS.KeyFile == "") {
		return root.find("tls").errorf("cert_file and key_file must be set together")
	}
	if c.MemoryLimit < minAcceptedMemoryLimit || c.MemoryLimit > maxMemoryLimit {
		return root.find("memory_limit").errorf("%d bytes is out of range; expected 64MiB to 4TiB", c.MemoryLimit)
	}
	if c.MemoryLimit < minMemoryLimit {
		c.MemoryLimitWarning = fmt.Sprintf("memory_limit %dMiB is less than the process needs, and is read as %dMiB",
			c.MemoryLimit>>20, minMemoryLimit>>20)
		c.MemoryLimit = minMemoryLimit
	}
	return cmp.Or(
		checkRequired(root.find("listen"), c.Listen),
		checkAddress(root.find("listen"), c.Listen),
		checkChoice(root.find("log_level"), &c.LogLevel, "debug", "info", "warn", "error"),
		checkRange(root.find("drain_delay"), c.DrainDelay, 0, 10*time.Minute),
		checkRange(root.find("source_timeout"), c.SourceTimeout, time.Millisecond, time.Hour),
		checkRange(root.find("slow_page_threshold"), c.SlowPageThreshold, 0, time.Hour),
	)
}

func (c *Config) decodeSources(list element) error {
	if list.Kind != yaml.SequenceNode || len(list.Content) == 0 || len(list.Content) > maxSourceCount {
		return list.errorf("expected a list of 1 to %d sources", maxSourceCount)
	}
	lineByName := map[string]int{}
	for _, node := range list.Content {
		source, err := decodeSource(list.withNode(node))
		if err != nil {
			return err
		}
		name := source.entry.find("name")
		if line, ok := lineByName[strings.ToLower(source.Name)]; ok {
			return name.errorf("duplicate source name, first used on line %d", line)
		}
		lineByName[strings.ToLower(source.Name)] = name.Line
		c.Sources = append(c.Sources, *source)
	}
	slices.SortFunc(c.Sources, func(a, b Source) int { return cmp.Compare(a.Name, b.Name) })
	return nil
}

// resolvePath interprets path against the directory of configFile. The empty path stays empty.
func resolvePath(configFile, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	path = filepath.Join(filepath.Dir(configFile), path)
	if absolutePath, err := filepath.Abs(path); err == nil {
		return absolutePath
	}
	return path
}
