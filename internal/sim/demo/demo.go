// Package demo runs a whole deployment on one machine and tells the user what to try.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/template"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/fedsearch/fedsearch/internal/sim/cluster"
	"github.com/fedsearch/fedsearch/internal/sim/dataset"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

var instructions = template.Must(template.New("instructions").Parse(
	`Ready in {{.Elapsed}}: {{.Sources}} at {{.MinRoundTrip}}{{if ne .MinRoundTrip .MaxRoundTrip}} to {{.MaxRoundTrip}}{{end}}, {{.Engines}} and a balancer.

Open {{.URL}} in a browser, or search:

  curl -s {{.URL}}/v1/search -H 'Content-Type: application/json' -d '{"query": "{{.Query}}", "page_size": 5}'

Continue with the reply's next_page_token. Any node can serve it:

  curl -s {{.URL}}/v1/search -H 'Content-Type: application/json' -d '{"page_token": "TOKEN"}'

Or use the client:

  {{.Program}} search --server {{.URL}} '{{.Query}}'

Make the source {{.SourceName}} fail, and then recover:

  {{.Program}} sim fault --admin {{.AdminAddress}} unreachable
  {{.Program}} sim fault --admin {{.AdminAddress}} none

Engine process ids: {{.EnginePIDs}}
Configuration, logs and {{.ProcessTable}}: {{.Directory}}
Press Ctrl-C to stop.
`))

// processTableName is the file that lists each process with its addresses.
const processTableName = "processes.tsv"

// Run starts a cluster with a balancer, prints instructions to output, and stops the cluster when ctx is done.
func Run(ctx context.Context, options cluster.Options, output io.Writer) (err error) {
	startTime := time.Now()
	fmt.Fprintf(output, "Starting %s and %s...\n",
		english.Plural(len(options.Federation.Sources), "source", ""), english.Plural(options.EngineCount, "engine node", ""))
	running, err := cluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.Close()) }()
	if err := writeProcessTable(running); err != nil {
		return err
	}
	if err := printInstructions(output, running, options.Federation.Sources, time.Since(startTime)); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

// FormatPeopleFile gives each generated custodian the address under which the generated mails name that person.
func FormatPeopleFile() (text []byte) {
	for _, name := range dataset.Custodians {
		text = fmt.Appendf(text, "- {name: %[1]s, identifiers: [%[1]s, %[1]s@example.com]}\n", name)
	}
	return text
}

func writeProcessTable(running *cluster.Cluster) error {
	text := []byte("name\tpid\taddress\tadmin_address\n")
	appendLine := func(process *cluster.Process, adminAddress string) {
		text = fmt.Appendf(text, "%s\t%d\t%s\t%s\n", process.Name, process.GetPID(), process.Address, adminAddress)
	}
	appendLine(running.Balancer, "")
	for _, engine := range running.Engines {
		appendLine(engine, "")
	}
	for _, gateway := range running.Gateways {
		appendLine(gateway.Process, "")
		appendLine(gateway.Proxy, gateway.LinkAdmin.Address)
	}
	for _, source := range running.Sources {
		appendLine(source.Process, source.Admin.Address)
	}
	return os.WriteFile(filepath.Join(running.Directory, processTableName), text, 0o600)
}

func printInstructions(output io.Writer, running *cluster.Cluster, sources []federation.Source, elapsed time.Duration) error {
	query := "custodian:alice invoice"
	minRoundTrip, maxRoundTrip := sources[0].Link.RoundTrip, sources[0].Link.RoundTrip
	for index := range sources {
		minRoundTrip = min(minRoundTrip, sources[index].Link.RoundTrip)
		maxRoundTrip = max(maxRoundTrip, sources[index].Link.RoundTrip)
		if sources[index].RecordsFile != "" {
			query = "*"
		}
	}
	var enginePIDs []string
	for _, engine := range running.Engines {
		enginePIDs = append(enginePIDs, fmt.Sprint(engine.GetPID()))
	}
	return instructions.Execute(output, map[string]any{
		"Elapsed":      elapsed.Round(10 * time.Millisecond),
		"Sources":      english.Plural(len(sources), "source", ""),
		"MinRoundTrip": minRoundTrip,
		"MaxRoundTrip": maxRoundTrip,
		"Engines":      english.Plural(len(running.Engines), "engine node", ""),
		"URL":          running.Balancer.GetURL(),
		"Query":        query,
		"Program":      os.Args[0],
		"SourceName":   sources[0].Name,
		"AdminAddress": running.Sources[0].Admin.Address,
		"EnginePIDs":   strings.Join(enginePIDs, " "),
		"ProcessTable": processTableName,
		"Directory":    running.Directory,
	})
}
