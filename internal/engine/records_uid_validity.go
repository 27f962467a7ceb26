package engine

import "github.com/fedsearch/fedsearch/api"

// checkUIDValidity fails if reference names another UIDVALIDITY than actual, which is 0 for a row without one.
func checkUIDValidity(reference api.RecordReference, actual uint32) error {
	switch {
	case reference.UIDValidity == 0 || reference.UIDValidity == actual:
		return nil
	case actual == 0:
		return api.NewProblem(api.CodeNotFound, "the record of source %q with this id has no uid_validity; "+
			"pass that parameter only with the value from a row", reference.Source)
	}
	return api.NewProblem(api.CodeNotFound, "source %q has no row with this id and uid_validity %d: the folder now "+
		"has the UIDVALIDITY %d, so the id may mean another message; search for the message_id",
		reference.Source, reference.UIDValidity, actual)
}

// requireUIDValidity returns emit for a row that passes checkUIDValidity.
func requireUIDValidity(reference api.RecordReference, emit func(*api.Row) error) func(*api.Row) error {
	if reference.UIDValidity == 0 {
		return emit
	}
	return func(row *api.Row) error {
		if err := checkUIDValidity(reference, row.GetUIDValidity()); err != nil {
			return err
		}
		return emit(row)
	}
}
