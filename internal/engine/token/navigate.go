package token

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// GetUserOrder returns the order in which the user sees the rows.
func (t *Token) GetUserOrder() api.Order {
	if t.State.IsBackward {
		return plan.ReverseOrder(t.Plan.Order)
	}
	return t.Plan.Order
}

// Reposition returns t with the plan of a repositioned walk in order. It returns a *BudgetError if some token of that walk
// might not fit. The encoded plan stays that of the first page; the state says how to derive this one from it.
func (t *Token) Reposition(order api.Order) (*Token, error) {
	repositioned := *t
	repositioned.Plan = t.Plan.Reposition(order)
	if t.State.IsRepositioned || t.Plan.UsesCatalog { // Sources that can be repositioned need only a frontier.
		return &repositioned, nil
	}
	if err := repositioned.checkRepositionedSize(); err != nil {
		return nil, err
	}
	return &repositioned, nil
}

// Reverse is Reposition for the opposite order, for a token that is only encoded. With a catalog it shares the sources of t
// unless one changes its class, since no token holds the order of a method.
func (t *Token) Reverse() (*Token, error) {
	order := plan.ReverseOrder(t.Plan.Order)
	if !t.Plan.UsesCatalog || t.Plan.HasKeysets() {
		return t.Reposition(order)
	}
	reversed := *t
	reversed.Plan = new(*t.Plan)
	reversed.Plan.Order = order
	return &reversed, nil
}

// checkRepositionedSize returns a *BudgetError if some state of the repositioned plan of t might not fit.
func (t *Token) checkRepositionedSize() error {
	minimalWidth, _, maxSlotWidth := worstSizing.measure(t.Plan)
	usage, width := t.GetUsage(), globalWidth-8*usualGlobalBytes+minimalWidth+maxSlotWidth
	usage.PositionBytes = (width + 7) / 8
	if width > usage.getFreeWidth() {
		return &BudgetError{Usage: usage, Order: t.Plan.Order, SourceCount: len(t.Plan.Sources)}
	}
	return nil
}

// Rewind returns t before the first row of the user's order, without the sources that it has dropped.
func (t *Token) Rewind() *Token {
	rewound := *t
	if t.State.IsBackward {
		rewound.Plan = t.Plan.Reposition(t.GetUserOrder())
	}
	rewound.State = rewound.rewindState(t.State)
	return &rewound
}

// rewindState returns the state before the first row of the plan of t, without the sources that state has dropped.
func (t *Token) rewindState(state *merge.State) *merge.State {
	rewound := merge.NewState(t.Plan.GetMergePlan())
	rewound.IsRepositioned = state.IsRepositioned
	for index := range state.Sources {
		if state.Sources[index].Status == merge.Dropped {
			rewound.Drop(index)
		}
	}
	return rewound
}

// codeNavigation writes or reads the navigation of a time order, which takes one bit unless it was used. A reader derives
// the plan that the positions belong to.
func (c *stateCodec) codeNavigation(navigation *merge.Navigation) {
	if !c.CodeFlag(*navigation != merge.Navigation{}) {
		return
	}
	c.CodeBool(&navigation.IsIncomplete)
	c.CodeBool(&navigation.HasUnorderedTies)
	c.CodeBool(&navigation.IsRepositioned)
	if !navigation.IsRepositioned {
		return
	}
	c.CodeBool(&navigation.IsBackward)
	c.CodeKey(&navigation.StartKey)
	c.CodeSigned(&navigation.OffsetBase)
	if c.Reader == nil {
		return
	}
	order := c.plan.Order
	if navigation.IsBackward {
		order = plan.ReverseOrder(order)
	}
	*c.plan = *c.plan.Reposition(order)
}
