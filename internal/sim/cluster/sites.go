package cluster

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/sim/ports"
)

// Gateway is one replica of a site.
type Gateway struct {
	*Process
	// Proxy runs the emulated WAN in front of it. With Sites.EmbedsLinks it is the gateway's own process.
	Proxy     *Process
	LinkAdmin *admin.Client
}

// addSites adds the gateways, and returns the entries that they print for the nodes.
func (c *Cluster) addSites(ctx context.Context) (entries []map[string]any, _ error) {
	for number := 1; number <= c.options.Federation.Sites.Count; number++ {
		printed, err := c.addSite(ctx, number)
		if err != nil {
			return nil, fmt.Errorf("site %d: %w", number, err)
		}
		entries = append(entries, printed...)
	}
	return entries, nil
}

func (c *Cluster) addSite(ctx context.Context, number int) ([]map[string]any, error) {
	sites := c.options.Federation.Sites
	var entries []map[string]any
	var siteLink link.Settings
	for index := range c.options.Federation.Sources {
		if member := &c.options.Federation.Sources[index]; member.SiteNumber == number {
			entries = append(entries, member.BuildEngineEntry(c.Sources[index].Address))
			_, siteLink = member.SplitLink()
		}
	}
	settings := map[string]any{"sources": entries}
	maps.Copy(settings, sites.Gateway)
	text, err := yaml.Marshal(settings)
	if err != nil {
		return nil, err
	}
	configPath := filepath.Join(c.Directory, fmt.Sprintf("site-%d.yaml", number))
	if err := os.WriteFile(configPath, text, 0o600); err != nil {
		return nil, err
	}
	arguments := []string{"gateway", "--config", configPath}
	for replica := range max(sites.ReplicaCount, 1) {
		added, err := c.addGateway(ctx, fmt.Sprintf("gateway-%d-%d", number, replica), configPath, siteLink)
		if err != nil {
			return nil, err
		}
		arguments = append(arguments, "--print-sources", added.Proxy.GetURL())
	}
	output, err := exec.CommandContext(ctx, c.options.EngineBinary, arguments...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s gateway --print-sources: %w: %s", c.options.EngineBinary, err, output)
	}
	var printed struct{ Sources []map[string]any }
	err = yaml.Unmarshal(output, &printed)
	return printed.Sources, err
}

func (c *Cluster) addGateway(ctx context.Context, name, configPath string, siteLink link.Settings) (*Gateway, error) {
	reserveAddress := func() string { return c.ports.ReserveAddress(ctx, ports.AnyLoopbackAddress) }
	address, adminAddress := reserveAddress(), reserveAddress()
	linkText, err := yaml.Marshal(siteLink)
	if err := cmp.Or(err, c.ports.Err); err != nil {
		return nil, err
	}
	added := &Gateway{LinkAdmin: admin.NewClient(adminAddress)}
	linkArguments := []string{"--link", string(linkText), "--admin-listen", adminAddress}
	if c.options.Federation.Sites.EmbedsLinks {
		added.Process = c.addProcess(name, address, append([]string{c.options.EngineBinary, "sim", "gateway", "--config", configPath}, linkArguments...)...)
		added.Proxy = added.Process
	} else {
		added.Process = c.addProcess(name, address, c.options.EngineBinary, "gateway", "--config", configPath)
		added.Proxy = c.addProcess(name+"-proxy", reserveAddress(), append([]string{c.options.Binary, "sim", "proxy", address}, linkArguments...)...)
		added.Proxy.environment = []string{formatMaxProcs(max(runtime.GOMAXPROCS(0)/c.options.Federation.Sites.Count, 1))}
		added.Proxy.readinessURL = "http://" + adminAddress + admin.CountersPath
	}
	added.environment = append(added.environment, c.options.EngineEnvironment...)
	if coreCount := cmp.Or(int(c.options.Federation.Sites.CoreCount), c.options.EngineMaxProcs); coreCount > 0 {
		added.environment = append(added.environment, formatMaxProcs(coreCount))
	}
	c.Gateways = append(c.Gateways, added)
	return added, c.ports.Err
}

// ListSiteLinkClients returns the admin client of the link in front of each gateway.
func (c *Cluster) ListSiteLinkClients() (clients admin.Clients) {
	for _, gateway := range c.Gateways {
		clients = append(clients, gateway.LinkAdmin)
	}
	return clients
}
