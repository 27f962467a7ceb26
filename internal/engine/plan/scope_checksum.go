package plan

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/source"
)

// A plan without space for each ScopeHash holds a Reed-Solomon checksum of them: element k is the sum of the hashes, each
// times the k-th power of the rank of its source, from 1. With 2n+1 elements, the differences from the present sums give
// the ranks and the earlier hashes of up to n changed sources, and one element confirms that result.

const (
	// ChecksumModulus is a prime above maxScopeHash, and above the number of the sources that a token can name.
	ChecksumModulus = 16411
	// MaxChecksumLength names 8 changed sources.
	MaxChecksumLength = 17
	// MinChecksumLength names one.
	MinChecksumLength = 3
)

// ScopeChecksum stands for the ScopeHash of all sources. A prefix of it is a ScopeChecksum too.
type ScopeChecksum []int

// ComputeScopeChecksum returns the checksum of sources with MaxChecksumLength elements.
func ComputeScopeChecksum(sources []Source) ScopeChecksum {
	sums := make(ScopeChecksum, MaxChecksumLength)
	for index := range sources {
		sums.addHash(index, sources[index].ScopeHash)
	}
	return sums
}

// addHash adds difference to the hash of the source at index.
func (c ScopeChecksum) addHash(index, difference int) {
	for power := range c {
		c[power], difference = reduceSum(c[power]+difference), difference*(index+1)%ChecksumModulus
	}
}

func reduceSum(value int) int { return (value%ChecksumModulus + ChecksumModulus) % ChecksumModulus }

// divideSum returns dividend / divisor modulo ChecksumModulus. divisor is not zero.
func divideSum(dividend, divisor int) int {
	for exponent := ChecksumModulus - 2; exponent > 0; exponent, divisor = exponent/2, divisor*divisor%ChecksumModulus {
		if exponent%2 == 1 {
			dividend = dividend * divisor % ChecksumModulus
		}
	}
	return dividend
}

// findLocator returns the shortest linear recurrence of c, by the algorithm of Berlekamp and Massey. As a polynomial with its
// leading coefficient first, it has the ranks of the hashes in c as its roots.
func (c ScopeChecksum) findLocator() []int {
	locator, previous := make([]int, len(c)+1), make([]int, len(c)+1)
	locator[0], previous[0] = 1, 1
	degree, previousPower, previousError := 0, -1, 1
	for power := range c {
		predictionError := 0
		for index, coefficient := range locator[:degree+1] {
			predictionError = reduceSum(predictionError + coefficient*c[power-index])
		}
		if predictionError == 0 {
			continue
		}
		replaced, factor, shift := slices.Clone(locator), divideSum(predictionError, previousError), power-previousPower
		for index := shift; index < len(locator); index++ {
			locator[index] = reduceSum(locator[index] - factor*previous[index-shift])
		}
		if 2*degree <= power {
			degree, previous, previousPower, previousError = power+1-degree, replaced, power, predictionError
		}
	}
	return locator[:degree+1]
}

// decodeHashes returns the sourceCount hashes that have the checksum c, if few enough of them differ from zero.
func (c ScopeChecksum) decodeHashes(sourceCount int) (hashes []int, isDecoded bool) {
	locator := c.findLocator()
	degree, rootCount := len(locator)-1, 0
	if 2*degree >= len(c) {
		return nil, false
	}
	hashes = make([]int, sourceCount)
	for index := range hashes {
		// Horner's rule divides the locator by (x - rank). The quotient is zero at the other roots, so it isolates this hash in c.
		coefficient, isolatedSum, quotientValue := 1, 0, 0
		for power := degree - 1; power >= 0; power-- {
			isolatedSum, quotientValue = reduceSum(isolatedSum+coefficient*c[power]), reduceSum(quotientValue*(index+1)+coefficient)
			coefficient = reduceSum(coefficient*(index+1) + locator[degree-power])
		}
		if coefficient == 0 {
			hashes[index] = divideSum(isolatedSum, quotientValue)
			rootCount++
		}
	}
	return hashes, rootCount == degree
}

// RestoreScopeHashes sets RestoredScopeHash of all sources, unless more have changed their scopes or been removed than
// p.ScopeChecksum can name.
func (p *Plan) RestoreScopeHashes(connectorByName map[string]source.Connector) {
	if len(p.ScopeChecksum) == 0 {
		return
	}
	remainder, hashes := slices.Clone(p.ScopeChecksum), make([]int, len(p.Sources))
	for index := range p.Sources {
		if connector := connectorByName[p.Sources[index].Name]; connector != nil {
			hashes[index] = hashScope(new(connector.Capabilities()))
		}
		remainder.addHash(index, -hashes[index])
	}
	var differences []int
	differences, p.hasRestoredScopes = remainder.decodeHashes(len(p.Sources))
	for index := 0; p.hasRestoredScopes && index < len(p.Sources); index++ {
		p.Sources[index].RestoredScopeHash = reduceSum(hashes[index] + differences[index])
	}
}

// ReplaceSource gives the source at index the plan renewed. If the checksum holds its earlier ScopeHash, it takes the new one instead.
func (p *Plan) ReplaceSource(index int, renewed Source) {
	if p.hasRestoredScopes {
		p.ScopeChecksum = slices.Clone(p.ScopeChecksum)
		p.ScopeChecksum.addHash(index, renewed.ScopeHash-p.Sources[index].RestoredScopeHash)
		renewed.ScopeHash, renewed.RestoredScopeHash = 0, renewed.ScopeHash
	}
	p.Sources[index] = renewed
}
