package position

// Trends is a set of orders. A row that continues an order that all ties before it kept is not one of them.
type Trends uint8

// The trends. Ids compare as record.CompareIDs says, or bytewise.
const (
	IDsRise Trends = 1 << iota
	IDBytesRise
	IDsFall
	IDBytesFall
	TimesRise
	TimesFall

	IDTrends   = IDsRise | IDBytesRise | IDsFall | IDBytesFall
	TimeTrends = TimesRise | TimesFall
	AllTrends  = IDTrends | TimeTrends
)

// HasIDTrend reports whether the ids of an unordered stream alone show every repeat.
func (p *Proof) HasIDTrend() bool { return p.BrokenTrends&IDTrends != IDTrends }
