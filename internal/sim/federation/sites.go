package federation

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/internal/sim/link"
)

const maxReplicaCount = 8

// Sites says how many gateways stand in front of the sources. The zero value has none.
type Sites struct {
	// Count is the number of sites, and at most that of the sources.
	Count int `yaml:"count,omitempty"`
	// ReplicaCount is the number of gateways at each site. Zero means one.
	ReplicaCount int `yaml:"replicas,omitempty"`
	// CoreCount is the GOMAXPROCS of each gateway. Zero means that of the nodes.
	CoreCount uint `yaml:"cores,omitempty"`
	// EmbedsLinks runs each link in its gateway's process instead of in a proxy, which halves the sockets of a connection. The link's
	// CPU time then counts as the gateway's, and a fault of the gateway stops its link too. Use it for fleets that fill the machine.
	EmbedsLinks bool `yaml:"embed_links,omitempty"`
	// Gateway holds top-level keys of the gateways' configuration.
	Gateway map[string]any `yaml:"gateway,omitempty"`
}

// AssignSites divides the sources among sites by their round trips. All sources of a site get the longest of them.
func (f *Federation) AssignSites(sites Sites) error {
	if sites.Count < 0 || sites.ReplicaCount < 0 || sites.ReplicaCount > maxReplicaCount {
		return fmt.Errorf("sites: count is %d and replicas is %d, expected at least 0, and 0 to %d", sites.Count, sites.ReplicaCount, maxReplicaCount)
	}
	sites.Count = min(sites.Count, len(f.Sources))
	f.Sites = sites
	ranked := make([]*Source, len(f.Sources))
	for index := range f.Sources {
		ranked[index] = &f.Sources[index]
		ranked[index].SiteNumber = 0
	}
	slices.SortStableFunc(ranked, func(left, right *Source) int { return cmp.Compare(left.Link.RoundTrip, right.Link.RoundTrip) })
	for index := range sites.Count {
		members := ranked[index*len(ranked)/sites.Count : (index+1)*len(ranked)/sites.Count]
		for _, member := range members {
			member.SiteNumber, member.Link.RoundTrip = index+1, members[len(members)-1].Link.RoundTrip
		}
	}
	return nil
}

// SplitLink returns the link from the source to its reader, and the one from its gateway to the nodes. A cap on the bandwidth
// stays with the source.
func (s *Source) SplitLink() (sourceLink, siteLink link.Settings) {
	if s.SiteNumber == 0 {
		return s.Link, link.Settings{}
	}
	siteLink = s.Link
	siteLink.MegabitsPerSecond = 0
	return link.Settings{Off: s.Link.Off, MegabitsPerSecond: s.Link.MegabitsPerSecond}, siteLink
}

// ParseLink returns the settings in text, which is YAML as under the key link of a source.
func ParseLink(text string) (settings link.Settings, _ error) {
	if err := decodeStrictly([]byte(text), &settings); err != nil {
		return settings, err
	}
	return settings, settings.Validate()
}
