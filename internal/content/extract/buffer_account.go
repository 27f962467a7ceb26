package extract

// BufferAccount charges one growing buffer to Memory until Release.
type BufferAccount struct {
	Memory        *Memory
	reservedBytes int
}

// Reserve implements source.MemoryAccount.
func (a *BufferAccount) Reserve(byteCount int) error {
	err := a.Memory.Reserve(byteCount)
	if err == nil {
		a.reservedBytes += byteCount
	}
	return err
}

// Release returns all that was reserved.
func (a *BufferAccount) Release() {
	if a.reservedBytes > 0 {
		a.Memory.Release(a.reservedBytes)
		a.reservedBytes = 0
	}
}
