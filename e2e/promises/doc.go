// Package promises checks docs/guides/guarantees.md against a record of what clients sent and received while nodes, gateways and
// sources failed under load, and while the sources' rows changed.
//
// Nodes and gateways are real processes. The sources are HTTP servers in the test, written from the user documentation. Unlike
// those of the simulator, they can insert a row anywhere, edit it without moving it, and reorder their ties.
//
//	go test ./e2e/promises -v -seed 7 -rounds 4 -clients 100
package promises
