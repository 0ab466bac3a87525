/*
 * A writer's trust in its epoch (internal/cluster/epoch), beside the archive's chain (internal/storage/archive),
 * its trimming, and a restore.
 *
 * Time passes in steps. A lease of a writer's own lasts LEASE steps and a loan LOAN, counting the one in which it begins.
 * A restore watches the chain for WATCH steps before it takes the next key. Any writer may restart at any moment. One that
 * is paused or cut off just takes no step. A request to the bucket, and its answer, may each be delayed for ever.
 * With FREEZE, the first writer is once frozen along with its clocks.
 *
 * Raft is assumed: the writers save a new entry whenever they like, whatever they think of the epoch.
 *
 * The operator is wrong if a majority that trusts the epoch saves an entry during the watch. That cluster cannot be told
 * from one whose bucket is down, and must go on. WRONG_OPERATOR lets the restore go on too, which is a stated limit.
 */

#ifndef WRITERS
#define WRITERS 3
#endif
#ifndef WATCH
#define WATCH 4
#endif
#define MAJORITY (WRITERS / 2 + 1)
#define LEASE 2
#define LOAN 2
#define SEGMENTS 2

mtype = { absent, segment, stopper };

/* The bucket. Key 0 is the chain's first segment, and tip is the highest key. */
mtype object[SEGMENTS + 2] = absent;
byte tip;

/* The restore: the tip that it watches, and the steps for which it has, counting from 1. */
byte watchedTip, watched;
bit fenced;

/* The steps that are left of each writer's leases. */
byte own[WRITERS], loan[WRITERS];
bit frozen, wasFrozen;
/* The steps that the first writer's clocks have lost, up to LOAN. */
byte behind;

/* One create at a time is on its way: its sender plus one, its key, the lease that it would prove, and how far it has come. */
byte sender, key, proof;
bit taken, checked;

hidden byte i, count, punctual, noneConfirmsAfterTheStopper, stopperEndsTheChain;

#define runs(w) (w != 0 || !frozen)
#define confirms(w) (runs(w) && (own[w] || loan[w]))
#define age(lease) lease = (lease -> lease - 1 : 0)

#ifdef LEND_ON
#define lends(w) confirms(w)
#else
#define lends(w) (runs(w) && own[w])
#endif

#ifdef LATE_LENDER
#define onTime(w) true
#else
#define onTime(w) (w != 0 || behind < LOAN)
#endif

#ifdef CONFIRM_ALONE
#define QUORUM 1
#else
#define QUORUM MAJORITY
#endif

inline countTrusting() {
	count = 0;
	for (i : 0 .. WRITERS - 1) { count = count + confirms(i) }
}

inline forgetRequest() { sender = 0; key = 0; proof = 0; taken = 0; checked = 0 }

active [WRITERS] proctype writer() {
	byte w = _pid;
end:
	do
	/* A restart forgets all. Its last request may still arrive. */
	:: d_step { runs(w) -> own[w] = 0; loan[w] = 0; proof = (sender == w + 1 -> 0 : proof) }

	/* It sees a new entry saved. That renews only trust which it still has, and which a majority shares. */
	:: d_step { runs(w) ->
		countTrusting();
		if
		:: confirms(w) && count >= MAJORITY ->
			own[w] = LEASE;
#ifndef WRONG_OPERATOR
			watched = 0; watchedTip = 0
#endif
		:: else ->
#ifdef WORK_ENDS_DOUBT
			own[w] = LEASE
#endif
		fi }

	/* It borrows from a majority, or from two peers whose clocks are not behind. One such can renew a loan. */
	:: d_step { runs(w) ->
		count = 0; punctual = 0;
		for (i : 0 .. WRITERS - 1) {
			count = count + (i != w && lends(i));
			punctual = punctual + (i != w && lends(i) && onTime(i))
		}
		loan[w] = (count >= MAJORITY || punctual >= 2 || punctual && loan[w] -> LOAN : loan[w]) }

#ifdef TRUST_NO_STOPPER
	:: d_step { runs(w) && !fenced -> own[w] = LEASE }
#endif

	/* It sees a new entry saved, and offers that after any segment that it has ever known. */
	:: atomic { runs(w) && sender == 0 ->
		key = 1;
		do
		:: key <= tip && key < SEGMENTS && object[key] != stopper && (!fenced || key < tip) -> key++
		:: break
		od;
		sender = w + 1; proof = LEASE }

	/* It makes sure that trimming had not freed the key, in which case a later one is there. Then it takes the answer. */
	:: d_step { runs(w) && sender == w + 1 && taken && !checked ->
#ifndef TRUST_A_FREED_KEY
		proof = (tip > key -> 0 : proof);
#endif
		checked = 1 }
	:: d_step { runs(w) && sender == w + 1 && checked -> own[w] = (proof > own[w] -> proof : own[w]); forgetRequest() }

	/* It confirms a plain commit or a read, which takes the word of a majority. */
	:: d_step { confirms(w) ->
		countTrusting();
		noneConfirmsAfterTheStopper = !fenced || count < QUORUM;
		assert(noneConfirmsAfterTheStopper) }
	od
}

active proctype bucket() {
	object[0] = segment;
end:
	do
	:: d_step { sender && !taken && object[key] == absent -> object[key] = segment; tip = (key > tip -> key : tip); taken = 1 }
	:: d_step { sender && !taken && object[key] != absent -> forgetRequest() }

	/* Trimming deletes from the front, and never the last. */
	:: d_step { object[0] == absent || tip > 0 ->
		i = 0;
		do
		:: i < tip && object[i] == absent -> i++
		:: else -> break
		od;
#ifdef TRIM_THE_STOPPER
		object[i] = (i < tip || object[i] == stopper -> absent : object[i])
#else
		object[i] = (i < tip -> absent : object[i])
#endif
	}
	od
}

active proctype time() {
end:
	do
	:: d_step { true ->
		for (i : frozen .. WRITERS - 1) { age(own[i]); age(loan[i]) }
		behind = behind + (frozen && behind < LOAN);
#ifndef LEASE_FROM_THE_ANSWER
		proof = (proof && runs(sender - 1) -> proof - 1 : proof);
#endif
		watched = (watched && watched <= WATCH -> watched + 1 : watched) }
#ifdef FREEZE
	:: d_step { !wasFrozen -> frozen = 1; wasFrozen = 1 }
	:: d_step { frozen -> frozen = 0 }
#endif
	od
}

#ifdef FENCE_AFTER_GROWTH
#define stoodStill true
#else
#define stoodStill (tip == watchedTip)
#endif

active proctype restore() {
end:
	do
	:: d_step { !fenced -> watchedTip = tip; watched = 1 }
	:: d_step { !fenced && watched > WATCH && stoodStill -> tip++; object[tip] = stopper; fenced = 1; watched = 0; watchedTip = 0 }
	:: d_step { fenced -> stopperEndsTheChain = object[tip] == stopper; assert(stopperEndsTheChain) }
	od
}
