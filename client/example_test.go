package client_test

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"net/http/httptest"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

// serverURL stands in for a node that has four matching rows and serves three a page.
var serverURL = httptest.NewServer(apitest.NewHandler(4)).URL

func ExampleClient_IterateRows() {
	server, err := client.New(serverURL, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	for row, err := range server.IterateRows(context.Background(), api.SearchRequest{Query: "zebra"}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(row.Source, row.ID)
	}
	// Output:
	// mail 0
	// mail 1
	// mail 2
	// mail 3
}

// A token is the whole position, so another process can resume from it on any node.
func ExampleClient_Search() {
	server, err := client.New(serverURL, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	first, err := server.Search(context.Background(), api.SearchRequest{Query: "zebra"})
	if err != nil {
		log.Fatal(err)
	}
	second, err := server.Search(context.Background(), api.SearchRequest{PageToken: first.NextPageToken})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(second.RowOffset, second.StopReason, string(second.Rows[0].Fields))
	// Output: 3 end {"time":"2024-03-01T08:00:00Z","subject":"Invoice 3"}
}

// To resume after a crash, store each batch's rows and its NextPageToken in one transaction.
func ExampleClient_Export() {
	server, err := client.New(serverURL, client.Options{MaxAttempts: 10})
	if err != nil {
		log.Fatal(err)
	}
	for batch, err := range server.Export(context.Background(), api.SearchRequest{Query: "zebra"}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println("rows:", len(batch.Rows), "last:", batch.NextPageToken == "")
	}
	// Output:
	// rows: 3 last: false
	// rows: 1 last: true
}

// A ledger that is saved after a search lets a later process find what is new.
func ExampleClient_CatchUp() {
	server, err := client.New(serverURL, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	search := api.SearchRequest{Query: "zebra"}
	known := client.NewLedger(search)
	for row, err := range server.WithLedger(known).IterateRows(context.Background(), search) {
		if err != nil {
			log.Fatal(err)
		}
		if row.ID == "2" {
			break
		}
	}
	var file bytes.Buffer
	if err := known.Save(&file); err != nil {
		log.Fatal(err)
	}

	known, err = client.ReadLedger(&file, search)
	if err != nil {
		log.Fatal(err)
	}
	for batch, err := range server.CatchUp(context.Background(), known, client.CatchUpOptions{}) {
		if err != nil {
			log.Fatal(err)
		}
		for _, row := range batch.Rows {
			fmt.Println(row.Source, row.ID)
		}
	}
	// Output: mail 3
}
