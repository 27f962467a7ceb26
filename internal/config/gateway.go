package config

import (
	"cmp"
	"reflect"
	"time"
)

// The range of max_scan_requests. Finding that a source's cursors cannot be recovered takes the minimum.
const (
	MinScanRequests = 4
	maxScanRequests = 1024
)

// Gateway is the validated configuration of a gateway, with defaults applied and paths made absolute.
type Gateway struct {
	Listen   string      `yaml:"listen"`
	TLS      TLS         `yaml:"tls"`
	Auth     GatewayAuth `yaml:"auth"`
	LogLevel string      `yaml:"log_level"`
	// DebugListen is as in Config.
	DebugListen string `yaml:"debug_listen"`
	// DrainDelay is how long the gateway keeps accepting requests after SIGTERM while /readyz fails.
	DrainDelay  time.Duration `yaml:"drain_delay"`
	MemoryLimit ByteSize      `yaml:"memory_limit"`
	// MemoryLimitWarning is as in Config.
	MemoryLimitWarning string `yaml:"-"`
	// SourceTimeout bounds the silence of a source.
	SourceTimeout time.Duration `yaml:"source_timeout"`
	// MaxScanRequests is the number of consecutive source requests that count as one round trip toward the limits of a page.
	MaxScanRequests int `yaml:"max_scan_requests"`
	OCR             OCR `yaml:"ocr"`
	// Peers names the listen addresses of all replicas, which authenticate each other with the keys in PeerKeyFile.
	Peers       Peers  `yaml:"-"`
	PeerKeyFile string `yaml:"peer_key_file"`
	// Sources is sorted by name.
	Sources []Source `yaml:"-"`
}

// OCR configures the recognition of text in images and scanned pages.
type OCR struct {
	// Languages names the models of Tesseract. Without any, OCR is off.
	Languages []string `yaml:"languages"`
}

// GatewayAuth says who may use a gateway. If both tokens and a certificate authority are set, a client needs both.
type GatewayAuth struct {
	// Tokens and the lines of TokenFile are the accepted bearer tokens.
	Tokens    []string `yaml:"tokens"`
	TokenFile string   `yaml:"token_file"`
	// ClientCAFile holds the PEM certificates of the authorities that sign client certificates.
	ClientCAFile string `yaml:"client_ca_file"`
	// ClientNames, unless empty, lists the DNS names of which a client certificate must be valid for one.
	ClientNames []string `yaml:"client_names"`
	// AllowPlaintext permits an address that is not loopback without tls. It is off because anyone on the path can
	// read the tokens and the rows. Turn it on where a proxy, a service mesh or a tunnel encrypts the link.
	AllowPlaintext bool `yaml:"allow_plaintext"`
}

// LoadGateway is Load for the file of a gateway.
func LoadGateway(path string) (*Gateway, error) {
	data, err := readFile(path)
	if err != nil {
		return nil, err
	}
	root, err := parseDocument(path, data)
	if err != nil {
		return nil, err
	}
	// The timeout leaves a second of the engine's default for the link.
	g := &Gateway{Listen: "127.0.0.1:8443", LogLevel: "info", MemoryLimit: 512 << 20, SourceTimeout: 4 * time.Second, MaxScanRequests: 16}
	if err := root.decodeStruct(reflect.ValueOf(g).Elem(), []string{"sources", "peers"}); err != nil {
		return nil, err
	}
	shared := Config{
		Listen: g.Listen, DebugListen: g.DebugListen, TLS: g.TLS, LogLevel: g.LogLevel, DrainDelay: g.DrainDelay,
		MemoryLimit: int64(g.MemoryLimit), SourceTimeout: g.SourceTimeout,
	}
	if err := cmp.Or(shared.validateProcess(root), g.Peers.decode(root.find("peers")), g.validate(root), shared.decodeSources(root.find("sources"))); err != nil {
		return nil, err
	}
	g.LogLevel = shared.LogLevel
	g.MemoryLimit, g.MemoryLimitWarning = ByteSize(shared.MemoryLimit), shared.MemoryLimitWarning
	g.Sources = shared.Sources
	for index := range g.Sources {
		g.Sources[index].OCR = g.OCR
	}
	for _, field := range []*string{&g.TLS.CertFile, &g.TLS.KeyFile, &g.Auth.TokenFile, &g.Auth.ClientCAFile, &g.PeerKeyFile} {
		*field = resolvePath(path, *field)
	}
	return g, nil
}

func (g *Gateway) validate(root element) error {
	switch {
	case g.Auth.ClientCAFile != "" && g.TLS.CertFile == "":
		return root.find("auth", "client_ca_file").errorf("requires tls.cert_file and tls.key_file")
	case g.Peers.IsSet() && g.PeerKeyFile == "":
		return root.find("peers").errorf("requires peer_key_file, with a key that `fedsearch keygen` prints")
	case !root.find("ocr").isNull() && len(g.OCR.Languages) == 0:
		return root.find("ocr").errorf("expected languages, such as {languages: [eng]}")
	case len(g.Auth.ClientNames) > 0 && g.Auth.ClientCAFile == "":
		return root.find("auth", "client_names").errorf("requires auth.client_ca_file")
	}
	return checkRange(root.find("max_scan_requests"), g.MaxScanRequests, MinScanRequests, maxScanRequests)
}
