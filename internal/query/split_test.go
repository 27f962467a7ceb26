package query

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// A row of the property test is a bit set: predicate i, whose Value is i, is true if bit i is set.
const predicateCount = 5

func getBit(predicate *Predicate) uint {
	index, _ := strconv.Atoi(predicate.Value)
	return 1 << index
}

func generateFilter(random *rand.Rand, depth int) Filter {
	switch choice := random.IntN(5); {
	case depth == 0 || choice == 0:
		value := strconv.Itoa(random.IntN(predicateCount))
		return Filter{Kind: KindPredicate, Predicate: &Predicate{Field: "f", Operator: OpEqual, Value: value}}
	case choice == 1:
		return negate(generateFilter(random, depth-1))
	default:
		kind := []Kind{KindAnd, KindOr}[random.IntN(2)]
		return combine(kind, generateFilter(random, depth-1), generateFilter(random, depth-1))
	}
}

func evaluateFilter(filter Filter, row uint) bool {
	switch filter.Kind {
	case KindPredicate:
		return row&getBit(filter.Predicate) != 0
	case KindNot:
		return !evaluateFilter(filter.Children[0], row)
	}
	isOr := filter.Kind == KindOr || filter.Kind == KindFalse
	for _, child := range filter.Children {
		if evaluateFilter(child, row) == isOr {
			return isOr
		}
	}
	return !isOr
}

func collectBits(filter Filter, onlyUnderNot bool) (bits uint) {
	if filter.Kind == KindPredicate && !onlyUnderNot {
		return getBit(filter.Predicate)
	}
	for _, child := range filter.Children {
		bits |= collectBits(child, onlyUnderNot && filter.Kind != KindNot)
	}
	return bits
}

func TestSplitPreservesFilterWithInexactSources(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		filter := generateFilter(random, 4)
		exact := random.UintN(1 << predicateCount)
		inexact := random.UintN(1<<predicateCount) &^ exact
		conjunctionsOnly := seed%4 == 0
		pushed, residual := Split(filter, func(predicate *Predicate) Pushdown {
			switch bit := getBit(predicate); {
			case exact&bit != 0:
				return PushdownExact
			case inexact&bit != 0:
				return PushdownInexact
			default:
				return PushdownNone
			}
		}, conjunctionsOnly)

		require.Zero(t, collectBits(pushed, false)&^(exact|inexact), "seed %d: unsupported predicate was pushed", seed)
		require.Zero(t, collectBits(pushed, true)&inexact, "seed %d: inexact predicate was pushed under NOT", seed)
		if conjunctionsOnly {
			require.NotRegexp(t, "OR|NOT", pushed.String(), "seed %d", seed)
		} else if collectBits(filter, false)&^exact == 0 {
			require.Equal(t, KindTrue, residual.Kind, "seed %d", seed)
		}
		for row := range uint(1 << predicateCount) {
			for _, falsePositives := range []uint{0, inexact, inexact & random.Uint()} {
				if actual := evaluateFilter(pushed, row|falsePositives) && evaluateFilter(residual, row); actual != evaluateFilter(filter, row) {
					require.Failf(t, "split changed the result", "seed %d: %s became [%s] and [%s]", seed, filter, pushed, residual)
				}
			}
		}
	}
}
