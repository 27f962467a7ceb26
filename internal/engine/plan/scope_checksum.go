package plan

import "github.com/fedsearch/fedsearch/internal/source"

// A plan without space for each ScopeHash holds two sums of them: a plain one, and one that weights each hash by the
// rank of its source. If one hash has changed, the differences of the sums give that rank and the earlier hash.

const (
	// checksumModulus is a prime above maxScopeHash, and above the number of the sources that a token can name.
	checksumModulus = 16411
	// MaxScopeChecksum bounds Plan.ScopeChecksum.
	MaxScopeChecksum = checksumModulus * checksumModulus
)

type scopeSums struct{ plain, weighted int }

// addHash adds difference, which exceeds -checksumModulus, to the hash of the source at index.
func (s *scopeSums) addHash(index, difference int) {
	difference += checksumModulus
	s.plain, s.weighted = (s.plain+difference)%checksumModulus, (s.weighted+(index+1)*difference)%checksumModulus
}

func (s scopeSums) encodeChecksum() int { return 1 + s.plain*checksumModulus + s.weighted }

func decodeScopeSums(checksum int) scopeSums {
	return scopeSums{plain: (checksum - 1) / checksumModulus, weighted: (checksum - 1) % checksumModulus}
}

// ComputeScopeChecksum returns the Plan.ScopeChecksum that stands for the ScopeHash of sources.
func ComputeScopeChecksum(sources []Source) int {
	var sums scopeSums
	for index := range sources {
		sums.addHash(index, sources[index].ScopeHash)
	}
	return sums.encodeChecksum()
}

// RestoreScopeHashes sets RestoredScopeHash of all sources if none has changed its scope, and otherwise that of the only
// one that has. Several changes pass for one in under 2% of the cases, so the other sources then stay unguarded.
func (p *Plan) RestoreScopeHashes(connectorByName map[string]source.Connector) {
	if p.ScopeChecksum == 0 {
		return
	}
	difference, hashes := decodeScopeSums(p.ScopeChecksum), make([]int, len(p.Sources))
	for index := range p.Sources {
		if connector := connectorByName[p.Sources[index].Name]; connector != nil {
			hashes[index] = hashScope(new(connector.Capabilities()))
		}
		difference.addHash(index, -hashes[index])
	}
	for index := range p.Sources {
		if difference.plain*(index+1)%checksumModulus == difference.weighted {
			p.Sources[index].RestoredScopeHash = (hashes[index] + difference.plain) % checksumModulus
		}
	}
}
