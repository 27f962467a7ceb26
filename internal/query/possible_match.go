package query

const (
	// ReadingsMember is the member of a row that holds the other readings of its fields, as match.Readings. A term that only such a
	// reading satisfies is a possible match. The engine removes the member before it delivers the row.
	ReadingsMember = "alternative_readings"
	// PossibleMatchSuffix ends each element of UnsearchablePartsField that the engine adds to a row that matches only possibly.
	PossibleMatchSuffix = "so it may not match the query"
)
