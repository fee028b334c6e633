/* Restarting, perhaps with an old disk: internal/coordinator/rejoin.go. */

/* Replicas with sound disks are alike, so the first to restart may as well be the lowest. */
#define mayRestart (restarts < RESTARTS && me <= OLD_DISKS + restarts)
#define mayRollBack (mayRestart && me < OLD_DISKS)

inline forgetAnswers() { answered[me] = 0; standing[me] = 0; shown[me] = NONE; proven[me] = NONE }

inline forgetWavering() {
	remove(wavering, me);
	carried[me] = (vote[me] == DISPATCH -> carried[me] : 0)
}

inline forgetResolve() {
	if
	:: has(resolved, me) -> remove(resolved, me); staleAt = HONEST_SET & ~only(me)
	:: else
	fi
}

inline loseMemory() {
	restarts++;
#ifdef CHECK_recovered
	owed = owed | (saves(receipts[DISPATCH] | lying) -> receipts[DISPATCH] & only(me) : 0);
#endif
	remove(wary, me); remove(staleAt, me); forgetAnswers();
#ifdef WAVER_IN_MEMORY
	forgetWavering();
#endif
#ifdef RECEIPT_BEFORE_DISK
	vote[me] = NONE; ledger[me] = NONE;
#endif
#ifndef NO_GATE
	add(heldBack, me)
#endif
}

/* New, with the same disk or with ever older ones. */
inline restart() {
	if
	:: d_step { mayRestart -> loseMemory() }
	:: d_step { mayRollBack -> loseMemory(); ledger[me] = NONE }
	:: d_step { mayRollBack -> loseMemory(); ledger[me] = NONE; vote[me] = NONE }
	:: d_step { mayRollBack -> loseMemory(); ledger[me] = NONE; vote[me] = NONE; forgetWavering() }
	:: d_step { mayRollBack -> loseMemory(); ledger[me] = NONE; vote[me] = NONE; forgetWavering(); forgetResolve() }
	fi
}

/* onChallenge at an honest peer, and onAnswer. One that was held back is asked again. */
inline hear(p) {
	d_step { has(heldBack, me) && p != me && p < HONEST &&
		(!has(answered[me], p) || !has(standing[me] | heldBack, p)) ->
		add(answered[me], p);
		standing[me] = standing[me] | (only(p) & ~heldBack);
#ifndef STALE_RESOLVE
		staleAt = (me < OLD_DISKS -> staleAt & ~only(p) : staleAt);
#endif
		if
		:: ledger[p % HONEST] != NONE -> proven[me] = ledger[p % HONEST]
		:: else -> shown[me] = shown[me] | vote[p % HONEST]
		fi
	}
}

/* A liar shows no vote, a refusal that it alone has signed, or an outcome that it alone has seen settled. */
inline hearLiar(itsVote, itsLatest) {
	d_step { has(heldBack, me) && (lying & ~answered[me]) != 0 &&
		(itsLatest != DISPATCH || saves(heardDispatch)) && (itsLatest != REFUSAL || refuses(heardRefusal)) ->
		answered[me] = answered[me] | lying; standing[me] = standing[me] | lying;
		shown[me] = shown[me] | itsVote; proven[me] = proven[me] | itsLatest
	}
}

/* answered */
#ifdef SHORT_GATE
#define enoughAnswers (size(standing[me]) >= REPLICAS - MAJORITY)
#else
#define enoughAnswers (size(standing[me]) > REPLICAS - MAJORITY || (answered[me] | only(me) | barred) == ALL)
#endif
#define caughtUp (has(heldBack, me) && enoughAnswers && (proven[me] == NONE || ledger[me] != NONE))

/* adoptVotes, and castVote in the same step. The first branch that fits is taken. */
inline adoptVotes(hasOwnReceipt) {
	if
	:: hasOwnReceipt && mayVote -> vote[me] = DISPATCH
#ifdef ADOPT_REFUSAL
	:: mayVote && (shown[me] & REFUSAL) != 0 -> add(resolved, me)
#else
	:: mayVote && (shown[me] & REFUSAL) != 0 -> add(wary, me)
#endif
	:: else
	fi;
	if
	:: mayVote && (shown[me] & DISPATCH) != 0 && hesitates -> waver()
	:: mayVote && (shown[me] & DISPATCH) != 0 && !hesitates -> follow()
	:: else
	fi
}

/* tally, while held back. A refusal is whole in its summary; a dispatch's parts are in someone's vote. */
#ifdef WAIT_FOR_RECORD
#define tallies open(me)
#define whole false
#else
#define tallies (ledger[me] == NONE)
#define whole (proven[me] == REFUSAL || vote[me] == DISPATCH || (shown[me] & DISPATCH) != 0 || setOf(repeatsDispatch) != 0)
#endif

inline rejoin() {
	if
	:: hear(0)
	:: hear(1)
	:: hear(2)
	:: hear(3)
	:: hear(4)
	:: hearLiar(NONE, NONE)
	:: hearLiar(REFUSAL, NONE)
	:: hearLiar(NONE, DISPATCH)
	:: hearLiar(NONE, REFUSAL)
	:: d_step { proven[me] != NONE && ledger[me] == NONE && whole -> append(proven[me]) }
	:: d_step { caughtUp -> remove(heldBack, me); adoptVotes(false); forgetAnswers() }
	:: d_step { caughtUp && has(receipts[DISPATCH], me) && ((shown[me] & DISPATCH) != 0 || lying != 0) ->
		remove(heldBack, me); adoptVotes(true); forgetAnswers()
	}
	fi
}
