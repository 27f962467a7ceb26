package dataset

import (
	"math/rand/v2"
	"strings"
)

// Term is a set of planted words. A planted word occurs in the member "text" of exactly the rows whose Attributes
// say so, and in no other member.
type Term uint8

// The planted terms. Their frequencies are exact in every whole Period.
const (
	// TermZebra occurs in 1 row in 500.
	TermZebra Term = 1 << iota
	// TermOtter occurs in 1 row in 20.
	TermOtter
	// TermHeron occurs in 1 row in 2.
	TermHeron
	// TermWalrus is clustered: it occurs in 500 consecutive rows of each Period.
	TermWalrus
	// TermUnicorn never occurs.
	TermUnicorn
)

var plantedTerms = []struct {
	term          Term
	word          string
	rowsPerPeriod int
	clustered     bool
}{
	{TermZebra, "zebra", Period / 500, false},
	{TermOtter, "otter", Period / 20, false},
	{TermHeron, "heron", Period / 2, false},
	{TermWalrus, "walrus", 500, true},
	{TermUnicorn, "unicorn", 0, false},
}

// FindTerm returns the planted term that word spells in any letter case.
func FindTerm(word string) (Term, bool) {
	for _, planted := range plantedTerms {
		if strings.EqualFold(planted.word, word) {
			return planted.term, true
		}
	}
	return 0, false
}

func plantTerms(random *rand.Rand, attributes []Attributes) {
	for _, planted := range plantedTerms {
		index := random.IntN(Period)
		for remaining := planted.rowsPerPeriod; remaining > 0; {
			if planted.clustered {
				index = (index + 1) % Period
			} else {
				index = random.IntN(Period)
			}
			if attributes[index].Terms&planted.term == 0 {
				attributes[index].Terms |= planted.term
				remaining--
			}
		}
	}
}

// appendTerms appends each word of terms after a space.
func appendTerms(buffer []byte, terms Term) []byte {
	for index := 0; terms != 0; index, terms = index+1, terms>>1 {
		if terms&1 != 0 {
			buffer = append(append(buffer, ' '), plantedTerms[index].word...)
		}
	}
	return buffer
}
