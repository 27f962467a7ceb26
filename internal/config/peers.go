package config

import (
	"net"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

const (
	dnsPrefix    = "dns:"
	maxPeerCount = 10_000
)

// Peers names the listen addresses of all nodes. The zero value means that the node works alone.
type Peers struct {
	// Addresses is sorted, in lower case and without repeats. It is empty if DNSName is set.
	Addresses []string
	// DNSName resolves to one IP address for each node, and all listen on DNSPort.
	DNSName, DNSPort string
}

// IsSet reports whether the node is part of a fleet.
func (p *Peers) IsSet() bool { return len(p.Addresses) > 0 || p.DNSName != "" }

func (p *Peers) decode(e element) error {
	switch {
	case e.isNull():
		return nil
	case e.Kind == yaml.ScalarNode && strings.HasPrefix(strings.ToLower(e.Value), dnsPrefix):
		var isValid bool
		p.DNSName, p.DNSPort, isValid = splitPeerAddress(e.Value[len(dnsPrefix):])
		if !isValid {
			return e.errorf("invalid value %q; expected dns:NAME:PORT", e.Value)
		}
		return nil
	case e.Kind != yaml.SequenceNode || len(e.Content) == 0 || len(e.Content) > maxPeerCount:
		return e.errorf("expected dns:NAME:PORT, or a list of 1 to %d addresses such as [node-a:8080, node-b:8080]", maxPeerCount)
	}
	if err := e.decode(reflect.ValueOf(&p.Addresses).Elem()); err != nil {
		return err
	}
	for index, address := range p.Addresses {
		host, port, isValid := splitPeerAddress(address)
		if !isValid {
			return e.withNode(e.Content[index]).errorf("invalid address %q; expected the HOST:PORT at which the other nodes reach this one", address)
		}
		p.Addresses[index] = net.JoinHostPort(host, port)
	}
	slices.Sort(p.Addresses)
	p.Addresses = slices.Compact(p.Addresses)
	return nil
}

// splitPeerAddress returns the canonical spelling, because every node must hash the same text.
func splitPeerAddress(address string) (host, port string, isValid bool) {
	host, port, _ = net.SplitHostPort(strings.ToLower(strings.TrimSpace(address)))
	number, _ := strconv.Atoi(port)
	isValid = host != "" && !strings.ContainsAny(host, "/ ") && !net.ParseIP(host).IsUnspecified() && number > 0 && number < 1<<16
	return host, strconv.Itoa(number), isValid
}
