package query

// EstimateJSONBytes returns about the length of AppendJSON, without encoding f.
func (f Filter) EstimateJSONBytes() int {
	const operatorBytes, predicateBytes, extensionBytes = 10, 40, 60
	if f.Kind != KindPredicate {
		byteCount := operatorBytes
		for _, child := range f.Children {
			byteCount += child.EstimateJSONBytes()
		}
		return byteCount
	}
	byteCount := predicateBytes + len(f.Predicate.Field) + len(f.Predicate.Value)
	if f.Predicate.Superset != nil {
		byteCount += extensionBytes + f.Predicate.Superset.EstimateJSONBytes()
	}
	return byteCount
}
