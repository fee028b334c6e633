/*
 * The agents: internal/agent/seal.go.
 *
 * They take all their steps first, in any order, and may stop at any point.
 * That loses nothing: a liar can ask for a seal at any time, and an early seal
 * allows the replicas all that a late one does. Pledges count only from when
 * they are asked for (see World). Once one_seal is known to hold, the replicas
 * need only one dispatch.
 *
 * Honest agents with sound disks are all alike, so they are counted by what
 * they have signed. A lying agent has signed everything. The code's guesses at
 * what an old disk has forgotten rest on truthful views, and are left out.
 */

/* What an agent can sign: a share of either dispatch's seal, or the pledge. */
#define X 1
#define Y 2
#define PLEDGE 4

byte agents[8];              /* by the set of things signed */
byte signatures[PLEDGE + 1]; /* by honest agents */
byte oldSigned;              /* by the agent whose disk may be rolled back */
byte oldPromises;            /* and what that disk remembers */

/* Up to a third may be absent, so any quorum's shares can make a seal. */
#define quorumFor(s) (signatures[s] + LYING_AGENTS >= QUORUM)

/* The promises that forbid a signature: maySeal and givePledge. */
#if defined(SEAL_TWICE)
#define forbids(s) (s == PLEDGE -> (X | Y) : PLEDGE)
#elif defined(PLEDGE_AFTER_SEAL)
#define forbids(s) (s == PLEDGE -> 0 : (X | Y | PLEDGE))
#elif defined(SEAL_AFTER_PLEDGE)
#define forbids(s) (X | Y)
#else
#define forbids(s) (X | Y | PLEDGE)
#endif
#define maySign(promises, s) ((promises & (forbids(s) | s)) == 0)

inline sign(promises, s) {
	d_step { agents[promises] > 0 && maySign(promises, s) ->
		agents[promises]--; agents[promises | s]++; signatures[s]++
	}
}

inline signWithOldDisk(s) {
	d_step { OLD_AGENT && maySign(oldPromises, s) ->
		signatures[s] = signatures[s] + ((oldSigned & s) == 0);
		oldSigned = oldSigned | s; oldPromises = oldPromises | s
	}
}

inline runAgents() {
	agents[0] = AGENTS - LYING_AGENTS - OLD_AGENT;
	do
	:: sign(0, X)
	:: sign(0, Y)
	:: sign(0, PLEDGE)
	:: sign(X, Y) /* these three can happen only in a broken variant */
	:: sign(X, PLEDGE)
	:: sign(PLEDGE, X)
	:: signWithOldDisk(X)
	:: signWithOldDisk(Y)
	:: signWithOldDisk(PLEDGE)
	:: oldPromises = 0
	:: break
	od;
	atomic {
		seals = quorumFor(X) + quorumFor(Y); wouldPledge = quorumFor(PLEDGE);
		/* Forget the detail, which would only multiply the states. */
		for (i in agents) { agents[i] = 0 }
		for (i in signatures) { signatures[i] = 0 }
		oldSigned = 0; oldPromises = 0
	}
}
