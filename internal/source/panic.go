package source

import "fmt"

// RecoverPanic is deferred to turn a panic into *err, so that a reply that trips a parser fails one page and not the node. Every
// goroutine that parses or matches rows needs it. The panic's value may hold row content, so only its type is reported.
func RecoverPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("panic of type %T while reading a source", cause)
	}
}
