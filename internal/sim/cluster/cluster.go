// Package cluster runs simulated sources, gateways, engine nodes and a balancer as child processes on the loopback interface.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/ports"
)

// maxSourcesWithoutCatalog is the size from which the nodes of a cluster get a source catalog.
const maxSourcesWithoutCatalog = 120

// Options describes a cluster.
type Options struct {
	Federation *federation.Federation
	// Binary is the fedsearch executable that runs the sources and the balancer. Empty means this executable.
	Binary string
	// EngineBinary is the executable that runs the engine nodes. Empty means Binary.
	EngineBinary string
	// EngineCount may be zero, for sources alone.
	EngineCount int
	// HasPeers lists the engine nodes under peers, so that each source has owners among them.
	HasPeers bool
	// PeopleFile, if not nil, is the content of the nodes' people_file, unless Directory already has one.
	PeopleFile []byte
	// EngineMaxProcs and SourceMaxProcs set GOMAXPROCS. Zero means all cores for an engine, and an equal share of
	// them for a source, because idle schedulers spin (journal/decisions/simulator.md).
	EngineMaxProcs, SourceMaxProcs int
	// EngineArguments follow the arguments of "serve", and EngineEnvironment holds further NAME=VALUE entries.
	EngineArguments, EngineEnvironment []string
	// BalancerAddress is the HOST:PORT of the balancer. Port 0 selects a free port, and empty starts no balancer.
	BalancerAddress string
	// Directory receives the configuration, the key and the logs. Empty means a temporary directory that Close removes.
	Directory string
}

// Source is a running simulated source.
type Source struct {
	*Process
	// Admin reads the source's counters and changes its faults and its link.
	Admin *admin.Client
}

// Cluster is a set of running processes. None of them outlives the process that started them.
type Cluster struct {
	// Sources is in the order of the federation.
	Sources []*Source
	Engines []*Process
	// Gateways lists the replicas of each site in turn, from the nearest site on.
	Gateways []*Gateway
	// Balancer is nil without Options.BalancerAddress.
	Balancer *Process
	// Directory holds ConfigPath, the engines' configuration, and KeyPath, their token keys.
	Directory, ConfigPath, KeyPath string

	options   Options
	group     *processGroup
	processes []*Process
	ports     ports.Reservations
	closeOnce sync.Once
}

// Start starts the processes and waits until all are ready. ctx bounds only the start. The caller must call Close.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{options: options}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(cmp.Or(ctx.Err(), err), c.Close())
	}
	return c, nil
}

// Close kills every process and waits for it to exit.
func (c *Cluster) Close() (err error) {
	c.closeOnce.Do(func() {
		if c.group != nil {
			c.group.close()
		}
		for _, process := range c.processes {
			err = errors.Join(err, process.Kill())
		}
		c.ports.ReleaseAll()
		if c.options.Directory == "" {
			err = errors.Join(err, os.RemoveAll(c.Directory))
		}
	})
	return err
}

// ListEngineURLs returns the base URL of every engine node.
func (c *Cluster) ListEngineURLs() []string {
	urls := make([]string, len(c.Engines))
	for index, engine := range c.Engines {
		urls[index] = engine.GetURL()
	}
	return urls
}

// ListAdminClients returns the admin client of every source.
func (c *Cluster) ListAdminClients() admin.Clients {
	clients := make(admin.Clients, len(c.Sources))
	for index, source := range c.Sources {
		clients[index] = source.Admin
	}
	return clients
}

// StartGateway adds a gateway with the configuration at configPath. It has the binary and the environment of the engine nodes.
func (c *Cluster) StartGateway(ctx context.Context, name, configPath string) (*Process, error) {
	address := c.ports.ReserveAddress(ctx, ports.AnyLoopbackAddress)
	if c.ports.Err != nil {
		return nil, c.ports.Err
	}
	gateway := c.addProcess(name, address, c.options.EngineBinary, "gateway", "--config", configPath)
	gateway.environment = c.options.EngineEnvironment
	return gateway, gateway.start(ctx)
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if err := c.resolvePaths(); err != nil {
		return err
	}
	if c.group, err = startProcessGroup(ctx); err != nil {
		return err
	}
	if err := c.addProcesses(ctx); err != nil {
		return err
	}
	gatewayStart := len(c.processes)
	siteEntries, err := c.addSites(ctx)
	if err != nil {
		return err
	}
	if err := c.writeEngineFiles(ctx, siteEntries); err != nil {
		return err
	}
	// The sources start first, so that the engines can open connections to them at once.
	if err := startAll(ctx, c.processes[:len(c.Sources)]); err != nil {
		return err
	}
	if err := startAll(ctx, c.processes[gatewayStart:]); err != nil {
		return err
	}
	return startAll(ctx, c.processes[len(c.Sources):gatewayStart])
}

func startAll(ctx context.Context, processes []*Process) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range processes {
		group.Go(func() error { return process.start(ctx) })
	}
	return group.Wait()
}

func (c *Cluster) resolvePaths() (err error) {
	if c.options.Binary == "" {
		if c.options.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	c.options.EngineBinary = cmp.Or(c.options.EngineBinary, c.options.Binary)
	if c.Directory = c.options.Directory; c.Directory == "" {
		if c.Directory, err = os.MkdirTemp("", "fedsearch-cluster-"); err != nil {
			return err
		}
	}
	c.ConfigPath = filepath.Join(c.Directory, "fedsearch.yaml")
	c.KeyPath = filepath.Join(c.Directory, federation.TokenKeyFileName)
	return os.MkdirAll(c.Directory, 0o700)
}

func (c *Cluster) addProcesses(ctx context.Context) error {
	for index := range c.options.Federation.Sources {
		if err := c.addSource(index, c.ports.ReserveAddress(ctx, ports.AnyLoopbackAddress), c.ports.ReserveAddress(ctx, ports.AnyLoopbackAddress)); err != nil {
			return err
		}
	}
	for index := range c.options.EngineCount {
		c.addEngine(index, c.ports.ReserveAddress(ctx, ports.AnyLoopbackAddress))
	}
	if c.options.BalancerAddress != "" {
		c.addBalancer(c.ports.ReserveAddress(ctx, c.options.BalancerAddress))
	}
	return c.ports.Err
}

func (c *Cluster) addProcess(name, address string, commandLine ...string) *Process {
	process := &Process{
		Name:         name,
		Address:      address,
		LogPath:      filepath.Join(c.Directory, name+".log"),
		commandLine:  append(commandLine, "--listen", address),
		readinessURL: "http://" + address + "/readyz",
		groupID:      c.group.leader.Process.Pid,
	}
	c.processes = append(c.processes, process)
	return process
}

// addSource gives the source a federation file of its own, because 60 processes that each parse 60 entries delay
// the start on a small machine.
func (c *Cluster) addSource(index int, address, adminAddress string) error {
	single := federation.Federation{Sources: []federation.Source{c.options.Federation.Sources[index]}}
	single.Sources[0].Link, _ = single.Sources[0].SplitLink()
	path := filepath.Join(c.Directory, fmt.Sprintf("source-%d.yaml", index))
	process := c.addProcess(single.Sources[0].Name, address,
		c.options.Binary, "sim", "source", "--federation", path, "--admin-listen", adminAddress)
	process.LogPath = filepath.Join(c.Directory, fmt.Sprintf("source-%d.log", index))
	coreShare := max(runtime.GOMAXPROCS(0)/len(c.options.Federation.Sources), 1)
	process.environment = []string{formatMaxProcs(cmp.Or(c.options.SourceMaxProcs, coreShare))}
	process.readinessURL = "http://" + adminAddress + admin.CountersPath
	c.Sources = append(c.Sources, &Source{Process: process, Admin: admin.NewClient(adminAddress)})
	return single.Save(path)
}

func (c *Cluster) addEngine(index int, address string) {
	engine := c.addProcess(fmt.Sprintf("engine-%d", index), address, c.options.EngineBinary, "serve", "--config", c.ConfigPath)
	engine.commandLine = append(engine.commandLine, c.options.EngineArguments...)
	engine.environment = append(engine.environment, c.options.EngineEnvironment...)
	if c.options.EngineMaxProcs > 0 {
		engine.environment = append(engine.environment, formatMaxProcs(c.options.EngineMaxProcs))
	}
	c.Engines = append(c.Engines, engine)
}

func (c *Cluster) addBalancer(address string) {
	commandLine := append([]string{c.options.Binary, "sim", "balancer"}, c.listEngineAddresses()...)
	c.Balancer = c.addProcess("balancer", address, commandLine...)
}

func (c *Cluster) listEngineAddresses() (addresses []string) {
	for _, engine := range c.Engines {
		addresses = append(addresses, engine.Address)
	}
	return addresses
}

func (c *Cluster) writeEngineFiles(ctx context.Context, siteEntries []map[string]any) error {
	addresses := make([]string, len(c.Sources))
	for index, source := range c.Sources {
		addresses[index] = source.Address
	}
	settings := *c.options.Federation
	settings.Engine = map[string]any{}
	if c.options.HasPeers {
		settings.Engine["peers"] = c.listEngineAddresses()
	}
	if siteEntries != nil {
		settings.Engine["sources"] = siteEntries
	}
	if c.options.PeopleFile != nil {
		path := filepath.Join(c.Directory, "people.yaml")
		settings.Engine["people_file"] = filepath.Base(path)
		if _, err := os.Stat(path); err != nil {
			if err := os.WriteFile(path, c.options.PeopleFile, 0o600); err != nil {
				return err
			}
		}
	}
	maps.Copy(settings.Engine, c.options.Federation.Engine)
	config, err := settings.BuildEngineConfig(addresses)
	if err != nil {
		return err
	}
	if err := os.WriteFile(c.ConfigPath, config, 0o600); err != nil {
		return err
	}
	if len(c.Sources) > maxSourcesWithoutCatalog && len(c.Engines) > 0 {
		command := exec.CommandContext(ctx, c.options.EngineBinary, "catalog", "--config", c.ConfigPath)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%s catalog: %w: %s", c.options.EngineBinary, err, output)
		}
	}
	// An existing key is kept, so that bookmarks survive a restart of the whole cluster in the same directory.
	if _, err := os.Stat(c.KeyPath); err == nil || len(c.Engines) == 0 {
		return nil
	}
	key, err := exec.CommandContext(ctx, c.options.EngineBinary, "keygen").Output()
	if err != nil {
		return fmt.Errorf("%s keygen: %w", c.options.EngineBinary, err)
	}
	return os.WriteFile(c.KeyPath, key, 0o600)
}

func formatMaxProcs(count int) string { return "GOMAXPROCS=" + strconv.Itoa(count) }
