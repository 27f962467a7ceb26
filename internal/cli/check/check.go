// Package check compares a configuration with what its sources really do, and names the settings to change.
// Nothing that it reports holds a row's content, id or cursor.
package check

import (
	"context"
	"io"
	"slices"
	"sync"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/service/gateway"
	"github.com/fedsearch/fedsearch/internal/source"
)

// ProbeEngine checks the configuration file of an engine node, and the sources that it names.
func ProbeEngine(ctx context.Context, path string) *Report {
	report := newReport()
	settings, err := config.Load(path)
	if err != nil {
		report.Findings.addFault("", "", "%v", err)
		return report
	}
	report.checkNode(settings)
	report.checkMemoryLimit(settings.MemoryLimitWarning)
	probers := probeSources(ctx, settings.Sources, source.Environment{FleetSize: 1, Timeout: settings.SourceTimeout})
	for _, p := range probers {
		p.checkLimits(settings.FleetSize)
		p.checkLatency(settings.SourceTimeout)
		report.addSource(p)
	}
	report.checkToken(probers, report.checkCatalog(path, probers))
	return report
}

// ProbeGateway checks the configuration file of a gateway, and the sources that it names.
func ProbeGateway(ctx context.Context, path string) *Report {
	report := newReport()
	settings, err := config.LoadGateway(path)
	if err != nil {
		report.Findings.addFault("", "", "%v", err)
		return report
	}
	report.checkMemoryLimit(settings.MemoryLimitWarning)
	opened, err := gateway.New(settings, registry.Open, "", io.Discard)
	if err != nil {
		report.Findings.addFault("", "", "%v", err)
		return report
	}
	opened.Close()
	report.checkCertificate(settings.TLS.CertFile, settings.TLS.KeyFile)
	for _, p := range probeSources(ctx, settings.Sources, source.Environment{FleetSize: 1, Timeout: settings.SourceTimeout}) {
		p.checkScanDuration(settings)
		report.addSource(p)
	}
	return report
}

// probeSources probes all sources at once, each with one request at a time.
func probeSources(ctx context.Context, sources []config.Source, environment source.Environment) []*prober {
	probers := make([]*prober, len(sources))
	var connectors []source.Connector
	for index := range sources {
		probers[index] = newProber(&sources[index])
		probers[index].open(environment)
		if probers[index].connector != nil {
			connectors = append(connectors, probers[index].connector)
		}
	}
	var running sync.WaitGroup
	opened := slices.DeleteFunc(slices.Clone(probers), func(p *prober) bool { return p.connector == nil })
	for index, p := range opened {
		running.Go(func() {
			defer p.connector.Close()
			p.probe(ctx, slices.Concat(connectors[:index], connectors[index+1:]))
		})
	}
	running.Wait()
	return probers
}
