package casefile

import (
	"slices"
	"strings"
)

// A closed switch that has a rating limits the flow between its nodes, so it must be a branch, and they must be different buses.
// So a section is parted at such switches, into pieces. One piece stays the bus that the section was.

// A rawPiece has those nodes of a section that switches with no rating join.
type rawPiece struct {
	rawSection
	loads int
}

// piece returns the node that stands for n's piece.
func (n *rawNode) piece() *rawNode {
	return rootOf(n, func(n *rawNode) **rawNode { return &n.unrated })
}

func (p *rawParser) hasRating(s rawSwitch) bool {
	return max(s.value.LimitMW, s.value.EmergencyMW) > 0 && !slices.Contains(p.Ignored, SwitchRating)
}

// pieces lists a section's pieces in the order of their lowest nodes.
func (s *rawSection) pieces() (list []*rawPiece) {
	byRoot := map[*rawNode]*rawPiece{}
	for _, n := range s.nodes {
		piece := byRoot[n.piece()]
		if piece == nil {
			piece = &rawPiece{rawSection: rawSection{lowest: n}}
			byRoot[n.piece()], list = piece, append(list, piece)
		}
		piece.add(n)
		for _, t := range n.terminals {
			if strings.HasPrefix(t.thing, loadKind) {
				piece.loads++
			}
		}
	}
	return list
}

// partOff takes out of a section all the pieces but the one that stays its bus, and returns them.
// A new bus is named after its lowest node, and keeps that. The file's own keeps the bar that it would if the switches were
// open, so that no load changes its number when a coupler opens. If no piece is such a bar, it keeps a load.
func (s *rawSection) partOff(isFilesBus bool) (others []*rawSection) {
	pieces := s.pieces()
	kept := pieces[0]
	if isFilesBus {
		kept = slices.MaxFunc(pieces, func(a, b *rawPiece) int { return a.compare(&b.rawSection) })
	}
	if isFilesBus && kept.isCutOff() {
		kept = slices.MaxFunc(pieces, func(a, b *rawPiece) int { return a.loads - b.loads })
	}
	for _, piece := range pieces {
		if piece != kept {
			piece.coupled, others = true, append(others, &piece.rawSection)
		}
	}
	*s = kept.rawSection
	return others
}
