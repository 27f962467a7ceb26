package scan

// startFuture starts fetch, and returns a function that waits for its result from any goroutine.
func startFuture[T any](fetch func() (T, error)) func() (T, error) {
	var value T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer RecoverPanic(&err)
		value, err = fetch()
	}()
	return func() (T, error) {
		<-done
		return value, err
	}
}
