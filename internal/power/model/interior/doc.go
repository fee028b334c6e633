// Package interior is one region's own part of the problem in docs/model.md: its [Network] and its [Unit]s.
// A region solves with it, and package check checks with it, so both work from the same equations.
//
// A Network is the susceptance matrix L of the region's lines, with the interior buses I eliminated:
//
//	Equivalent.Links    = L[B,B] - L[B,I] × inverse(L[I,I]) × L[I,B]
//	boundary injections = p[B]   - L[B,I] × inverse(L[I,I]) × p[I]       Spread, which also finds the angles
//	flow[m]             = Σ Terms[m,b] × angle[b] + Σ PTDF[m,i] × p[i]   FlowMW
//	lmp[I]                from the boundary's prices and the shadow prices: Prices
//
// That reduction is exact in a DC network. A Unit is one straight piece of a generator's offer, or a bus's
// shortage or surplus, between the bounds of constraint (3). [Publish] turns their amounts into a dispatch's figures.
package interior
