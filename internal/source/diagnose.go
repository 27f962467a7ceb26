package source

import "context"

// Diagnoser is implemented by a connector that can tell `fedsearch check` what paging cannot show.
type Diagnoser interface {
	// Diagnose contacts the source. others holds the other configured connectors, for a check of what they cover together.
	Diagnose(ctx context.Context, others []Connector) []Finding
}

// Finding is one result of Diagnose. Like Error.Detail it holds no row content and no credential.
type Finding struct {
	// IsFault is true if searches fail or miss rows. Otherwise the finding is a warning.
	IsFault bool
	// Message names the cause and the setting to change.
	Message string
	// Change, if set, is the line to add to the entry or to replace in it.
	Change string
}
