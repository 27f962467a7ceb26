// Command fedsearch is a federated search engine with stateless, resumable pagination.
package main

import (
	"os"

	"github.com/fedsearch/fedsearch/internal/cli"
)

func main() {
	os.Exit(cli.Execute())
}
