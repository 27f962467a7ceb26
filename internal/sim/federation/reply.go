package federation

import "math/rand/v2"

// DrawReply returns how the source answers a request for limit rows from the row at firstIndex on: whether an empty reply comes
// first, and the most rows that the reply then holds. The result is a property of the data, so every reader meets the same one.
func (s *Source) DrawReply(firstIndex uint64, limit int) (isEmptyFirst bool, maxRowCount int) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	if s.FixedPageSize || limit > s.MaxPageSize {
		limit = s.MaxPageSize
	}
	random := rand.New(rand.NewPCG(s.Dataset.Seed, firstIndex*oddMultiplier))
	isEmptyFirst = random.Float64() < s.EmptyPageFraction
	if random.Float64() < s.ShortPageFraction && limit > 1 {
		limit = 1 + random.IntN(limit-1)
	}
	return isEmptyFirst, limit
}

// GetQuota returns the least of the requests a second that the source enforces and that it declares to the engine, or zero.
func (s *Source) GetQuota() float64 {
	limits, _ := s.Engine["limits"].(map[string]any)
	var declared float64
	switch value := limits["requests_per_second"].(type) {
	case int:
		declared = float64(value)
	case float64:
		declared = value
	}
	if declared == 0 || s.RequestsPerSecond == 0 {
		return max(declared, s.RequestsPerSecond)
	}
	return min(declared, s.RequestsPerSecond)
}
