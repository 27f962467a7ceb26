package source

// SlowStartHedger is implemented by a Monitor that can duplicate its call, for a reply that needs several round trips on its connection.
type SlowStartHedger interface {
	// CanHedgeSlowStart returns false if HedgeSlowStart would start nothing. It does not block.
	CanHedgeSlowStart() bool
	// HedgeSlowStart may start a second call, and then cancels the slower of the two. It waits for neither.
	HedgeSlowStart()
	// IsSlowStartHedge reports whether this call is such a second one.
	IsSlowStartHedge() bool
}
