package daemon

import (
	"fmt"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// DescribeSourceInputs returns what decides a reply of connector besides the source's entry: the settings of the process, the content
// of the files that the entry names, and the scope, which a driver may have completed from environment variables. files holds what
// connector has read.
func DescribeSourceInputs(settings *config.Source, environment source.Environment, files FileSet, connector source.Connector) string {
	inputs := fmt.Appendf(nil, "%+v", environment)
	// The connector may hold either version of a file that was replaced while it was opened.
	filesAfterOpen := files.Reread()
	for _, path := range settings.ListResolvedPaths() {
		inputs = fmt.Appendf(inputs, " %x %x", files[path], filesAfterOpen[path])
	}
	if describer, hasScope := source.As[source.ScopeDescriber](connector); hasScope {
		inputs = fmt.Appendf(inputs, " %q", describer.DescribeScope())
	}
	return string(inputs)
}
