package native

// The conformance suite imports this package, so the tests that use it are in package native_test.
var (
	ServeSource  = serveSource
	NewSimulator = newSimulator
)
