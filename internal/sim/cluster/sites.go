package cluster

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/sim/ports"
)

// Gateway is one replica of a site.
type Gateway struct {
	*Process
	// Link is the emulated WAN in front of it, which runs in this process.
	Link *link.Listener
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
		arguments = append(arguments, "--print-sources", "http://"+added.Link.Addr().String())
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
	address := c.ports.ReserveAddress(ctx, ports.AnyLoopbackAddress)
	if c.ports.Err != nil {
		return nil, c.ports.Err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", ports.AnyLoopbackAddress)
	if err != nil {
		return nil, err
	}
	added := &Gateway{Link: link.NewListener(listener, siteLink)}
	added.Process = c.addProcess(name, address, c.options.EngineBinary, "gateway", "--config", configPath)
	added.environment = append(added.environment, c.options.EngineEnvironment...)
	if c.options.EngineMaxProcs > 0 {
		added.environment = append(added.environment, formatMaxProcs(c.options.EngineMaxProcs))
	}
	c.Gateways = append(c.Gateways, added)
	go added.Link.Forward(context.WithoutCancel(ctx), address) // Its connections end with the gateway.
	return added, nil
}

// SetSiteLinksEnabled switches the links in front of the gateways on or off.
func (c *Cluster) SetSiteLinksEnabled(isEnabled bool) {
	for _, gateway := range c.Gateways {
		settings := gateway.Link.GetSettings()
		settings.Off = !isEnabled
		gateway.Link.SetSettings(settings)
	}
}
