package reading

import (
	"context"
	"strings"
)

// unlistedText is not UTF-8, so no decoded text has it.
const unlistedText = "\xffunlisted"

// Unlisted returns the alternative that stands for the readings that a limit has left out. A text that has it is a possible match
// for every term.
func Unlisted() Alternative { return Alternative{Text: unlistedText} }

// IsUnlisted reports whether a is the result of Unlisted, at any offset.
func (a Alternative) IsUnlisted() bool {
	return len(a.Text) >= len(unlistedText) && strings.Trim(a.Text, " ") == unlistedText
}

// WithUnlisted returns t with the result of Unlisted.
func (t Text) WithUnlisted() Text {
	t.Alternatives = append([]Alternative{Unlisted()}, t.Alternatives...)
	return t
}

const (
	// AlternativeBytes is the memory of one alternative in the arrays that hold it.
	AlternativeBytes = 96
	// minBudgetBytes and budgetFactor give the size of a Budget. Ordinary documents use less than a tenth of it.
	minBudgetBytes, budgetFactor = 4 << 20, 2
	// reservationBytes is the unit in which a Budget charges its account. The first unit is free, so that an ordinary
	// document does not raise the charge of its request.
	reservationBytes = 256 << 10
	// stepsPerCheck calls of Step take at most a few milliseconds.
	stepsPerCheck = 1024
)

// Account connects the decoding of a document to its request. The zero value has no deadline, and charges nothing.
type Account struct {
	Context context.Context
	// Reserve charges memory. The caller releases it when it no longer holds the decoded text.
	Reserve func(byteCount int) error
	// MaxBytes, unless 0, lowers the size of the Budget. It must not depend on the load.
	MaxBytes int
}

// Budget bounds the memory and the work that the decoding of one document takes beyond a few copies of it. Whether it is
// exhausted depends only on the document. After an error of the account the result must be discarded. It is not safe for concurrent
// use. The nil Budget allows everything.
type Budget struct {
	account                         Account
	remainingBytes, unreservedBytes int
	stepCount                       int
	isExhausted                     bool
	err                             error
}

// NewBudget returns the Budget for a document of byteCount bytes.
func NewBudget(account Account, byteCount int) *Budget {
	budget := &Budget{account: account, remainingBytes: minBudgetBytes + budgetFactor*byteCount}
	if account.MaxBytes > 0 {
		budget.remainingBytes = min(budget.remainingBytes, account.MaxBytes)
	}
	return budget
}

// Spend counts work that is as costly as byteCount bytes of memory. If it returns false, the caller must omit that work.
func (b *Budget) Spend(byteCount int) bool {
	if b == nil {
		return true
	}
	if byteCount > b.remainingBytes {
		b.isExhausted = true
		return false
	}
	b.remainingBytes -= byteCount
	return b.Step()
}

// Hold is Spend for memory that stays in use.
func (b *Budget) Hold(byteCount int) bool {
	if b == nil || !b.Spend(byteCount) {
		return b == nil
	}
	if b.unreservedBytes += byteCount; b.unreservedBytes >= reservationBytes && b.account.Reserve != nil {
		b.err, b.unreservedBytes = b.account.Reserve(b.unreservedBytes), 0
	}
	return b.err == nil
}

// Step counts one iteration of a loop, and reports whether the loop may continue.
func (b *Budget) Step() bool {
	if b == nil {
		return true
	}
	if b.stepCount++; b.stepCount%stepsPerCheck == 0 {
		return b.Err() == nil
	}
	return b.err == nil
}

// Exhaust records that another limit has left out a reading.
func (b *Budget) Exhaust() {
	if b != nil {
		b.isExhausted = true
	}
}

// IsExhausted reports whether a reading was left out. Each text of the document then needs the result of Unlisted.
func (b *Budget) IsExhausted() bool { return b != nil && b.isExhausted }

// Err returns the first error of the context or of Reserve.
func (b *Budget) Err() error {
	if b == nil {
		return nil
	}
	if b.err == nil && b.account.Context != nil {
		b.err = b.account.Context.Err()
	}
	return b.err
}
