package server

import (
	"net/http"

	"github.com/fedsearch/fedsearch/api"
)

func handleSourceHealth(x *exchange) error {
	readable := x.backend.Engine.ListSources(x.getCaller()).Sources
	list := api.SourceHealthList{Sources: make([]api.SourceHealth, len(readable))}
	for index, info := range readable {
		list.Sources[index] = x.backend.GetSourceHealth(info.Name)
	}
	return x.writeJSON(http.StatusOK, contentTypeJSON, list)
}
