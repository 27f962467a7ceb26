package cluster

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/sim/ports"
)

// ReserveAddress returns a free loopback address for an argument of StartProcess.
func (c *Cluster) ReserveAddress(ctx context.Context) (string, error) {
	address := c.ports.ReserveAddress(ctx, ports.AnyLoopbackAddress)
	return address, c.ports.Err
}

// StartProcess adds a process that accepts --listen and answers /readyz. environment holds further NAME=VALUE entries.
func (c *Cluster) StartProcess(ctx context.Context, name string, environment []string, commandLine ...string) (*Process, error) {
	address, err := c.ReserveAddress(ctx)
	if err != nil {
		return nil, err
	}
	process := c.addProcess(name, address, commandLine...)
	process.environment = environment
	return process, process.start(ctx)
}
