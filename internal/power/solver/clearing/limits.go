package clearing

import (
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// An auction's bounds.
const (
	iterationsPerOffer = 6
	leastIterations    = 300
	auctionPasses      = 4
	flatRise           = 100 * model.TieRise // see search
	luckyGuesses       = 20                  // see search
	maxStalls          = 6                   // iterations in a row that gain nothing
	// Rows that no marginal offer moves, or that depend on others, would make an auction's
	// factor singular. Its diagonal gets a share of the steepest slope, just over rounding.
	dampingShare     = 1e-14
	leastDamping     = 1e-7
	leastSoftDamping = 1e-9 // in an easier market
)

// An auction's easier markets and its sprints. These only affect how soon it finds its answer.
const (
	// Widths are in $/MWh: see soften. The first is ordinaryWidth where offers lie close together.
	ordinaryWidth = 1.0
	widestWidth   = 10.0
	widthRatio    = 10.0  // of one stage's width to the next's
	softMW        = 100.0 // the most of one offer that a width is spread over
	narrowWidth   = 2e-4
	nearOffers    = 1500 // the first width reaches halfway to the furthest of so many
	settledSteps  = 8    // a stage that takes no more is the last
	settledShare  = 0.03 // and so is one in which no offer strays by more of its width
	roomShare     = 0.99 // of its way to zero that a predicted step may take a multiplier

	workPerCell, stepsPerSurvey = 3, 4 // see stepWork
	fewSteps                    = 64   // an auction that could afford no more before its easier markets first looks whether it is swamped
	wholeToBarrier              = 2    // a barrier and the stage after it take so many times the barrier's work

	crowdedOffers  = 3000 // see crowded
	surveysPerLook = 20   // the work between two looks at that

	ordinarySurvey = 1.1e6 // the easier markets take dozens, so with a dearer one they begin later
	doublingPlants = 700   // so many make them twice as dear
	ordinaryRows   = 90    // with more active rows a step costs so much more that DirectWork is too few of them

	listedNearest   = 56   // offers, beside the marginal ones
	listedFlat      = 1500 // or up to so many that are within flatRise
	WatchedColumns  = 3000
	watchedCells    = 2 << 20 // a watch takes more columns while it stays in the cache,
	mostWatched     = 16_000  // up to so many
	unseenShare     = 0.3     // of its margin, by which a watch lets a multiplier move unseen
	firstBatch      = 8       // see plan
	listedAtOnce    = 1000
	firstWoken      = 64   // see searchAll
	gapStride       = 7    // every so many offers are sampled to find the nearest
	nearMoves       = 2    // what so many steps would reach is watched; under 1, offers that are taken would be missed
	multiplierShare = 0.02 // of a multiplier's move that unlisted offers' prices are presumed to follow
	blindMove       = 10   // $/MWh, of a multiplier: see step
	radiusShrink    = 0.8
	sprintStalls    = 3

	rowsPerAdmission = 30   // limits that an auction takes in at once
	nearMW           = 1e-5 // it takes in more once those that it has are so near to their bounds
)

// offerNs is about how long it takes to fetch an offer and work out one figure for it.
const offerNs = 25

// sumNs is that for the flow of a sum.
const sumNs = 150

// glanceNs is that for a figure which needs no shift factor.
const glanceNs, siftedAlone = 5, 8000

// glanceWork counts that in multiplications.
const glanceWork = 10

// guardsNs is about how long it takes to read a plant's.
const guardsNs = 50

// MaxCentralWork bounds the multiplications of a whole central solve.
const MaxCentralWork = 2 * market.MaxDualWork

// Bounds on work and memory.
const (
	maxPasses   = 100 // over all limits, in one solve
	rowsPerPass = 100 // limits that a pass adds to the working set
)

// When a solve is near enough, and when it gives up refining.
const (
	maxRefinement = 12 // passes in a row that admit nothing
)

// columnNs is about how long it takes to read a column of so many rows.
func columnNs(rows int) int { return 3 + rows/8 }
