package iterator

import "github.com/fedsearch/fedsearch/internal/source"

func newRangeIterator(first *keyedProof, start Start) (Iterator, error) {
	return NewSequentialIterator(first.rules.Contract, start)
}

func (p *keyedProof) newContinuation(source.Cursor) Continuation {
	key, position := p.encodePosition()
	return Continuation{Key: key, Position: position}
}
