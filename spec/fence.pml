/*
 * The fence on plain S3 (internal/fence, internal/maintenance): the leaders of successive terms roll
 * up one window while a writer ingests a file, a compactor rewrites it and garbage is collected.
 *
 * Any process may pause between any two steps, for ever. Any write to the bucket or proposal to the
 * log may time out and then take effect at any later moment, or never; a lost reply is the case in
 * which it does so at once. The bucket knows nothing of terms. Raft is assumed: the log is one
 * sequence, and takes a leader's own proposals only during its term.
 *
 * A leader seals while it reads the head, and swaps the head only once its seals have been answered.
 * Both requests of an upload go to one key here, as a checkpoint's do. The simulator checks the keys of other jobs' copies.
 */

#ifndef TERMS
#define TERMS 2
#endif

/* Keys 1 to TERMS are the leaders' rollups. A job is named by the key that it reserves. */
#define INGESTED 0
#define COMPACTED (TERMS + 1)
#define KEYS (TERMS + 2)

mtype = { absent, sealed, written, unused, open, closed, live };

/* The bucket. Each leader's swap has a body of its own, so its term stands for its ETag. Zero is no head. */
mtype object[KEYS] = absent;
byte head;

/* The replicated state. The ingested key is open until its id passes the horizon. */
byte term = 1;
mtype key[KEYS] = unused;
bit tombstone[KEYS];
bit input;            /* the window's input index, which late data raises */
bit inputOf[KEYS];    /* the index that a job read */
byte rollup;          /* the window's live output, if any */

/* History, for the checks. */
byte landings[2];     /* for each input index */
bit everWritten[KEYS];

/* Requests on their way. */
byte lateSwap[KEYS]; /* by term: the ETag that it expects, plus one */
bit lateUpload[KEYS], lateLanding[KEYS];

hidden byte i, headNeverGoesBack, closedJobsCannotWrite, oldTermsCannotWrite, landsInItsTerm, windowLandsOnce, liveFilesExist, haltsOnlyIfDeposed;

/* What the bucket does with a request. */

#ifdef UNCONDITIONAL_GATE
#define matches(etag) true
#else
#define matches(etag) (head == etag)
#endif

inline swapHead(next) {
	headNeverGoesBack = next >= head;
	assert(headNeverGoesBack);
	head = next;
	for (i : 1 .. TERMS) { lateSwap[i] = (matches(lateSwap[i] - 1) -> lateSwap[i] : 0) }
	skip
}

/* A duplicate of an upload that did land can land again once its key has been collected. It makes an
 * orphan; FORBID_DUPLICATES shows that it happens. */
inline create(x) {
#ifdef FORBID_DUPLICATES
	closedJobsCannotWrite = key[x] == open || x == INGESTED;
#else
	closedJobsCannotWrite = key[x] == open || x == INGESTED || everWritten[x];
#endif
	assert(closedJobsCannotWrite);
	oldTermsCannotWrite = x >= head || x == INGESTED || everWritten[x];
	assert(oldTermsCannotWrite);
	object[x] = written; everWritten[x] = 1
}

inline seal(x) {
#ifdef UNCONDITIONAL_SEAL
	object[x] = sealed
#else
	object[x] = (object[x] == absent -> sealed : object[x])
#endif
}

/* What the log does with a result. This is the only commit point. */

#ifdef NO_TERM_CHECK
#define inItsTerm(x) true
#else
#define inItsTerm(x) (x == term)
#endif

inline land(x) {
	if
	:: key[x] == open && x == INGESTED -> key[x] = live
	:: key[x] == open && x == COMPACTED && key[INGESTED] == live -> key[x] = live; key[INGESTED] = closed; tombstone[INGESTED] = 1
	:: key[x] == open && x != INGESTED && x != COMPACTED && inItsTerm(x) ->
		landsInItsTerm = x == term;
		assert(landsInItsTerm);
		landings[inputOf[x]]++;
		windowLandsOnce = landings[inputOf[x]] == 1;
		assert(windowLandsOnce);
		if
		:: rollup -> key[rollup] = closed; tombstone[rollup] = 1
		:: else
		fi;
		key[x] = live; rollup = x
	:: else
	fi
}

/* The steps of a job after its gate: upload, at most twice, then land. */
inline actAndLand(x) {
	if
	:: atomic { object[x] == absent -> create(x) }
	:: object[x] != absent -> goto done
	:: lateUpload[x] = 1;
		if
		:: atomic { object[x] == absent -> create(x) }
		:: object[x] != absent -> /* 412, from the first attempt or from a seal */
#ifndef TRUST_412_AFTER_DOUBT
			if
			:: object[x] == written
			:: else -> goto done
			fi
#endif
		fi
	fi;
#ifdef DELETE_BEFORE_LANDING
	object[INGESTED] = (x == COMPACTED -> absent : object[INGESTED]);
#endif
	lateLanding[x] = key[x] == open;
#ifdef CLEAN_UP_AFTER_DOUBT
	object[x] = absent;
#endif
done:
	skip
}

#ifdef NO_LANDED_CHECK
#define due true
#else
#define due (landings[input] == 0)
#endif

#ifdef NO_SEAL
#define mayClose(x) true
#else /* a seal has been answered with yes or 412 */
#define mayClose(x) (object[x] != absent)
#endif

#ifndef COMPACTION
active [TERMS] proctype leader() {
	byte mine = _pid + 1, etag, older = 1;
end_inspect:
	atomic {
		term >= mine;
		etag = head;
		if
#ifndef NO_HEAD_CHECK
		:: etag > mine -> /* it proposes a halt, which only a rolled-back cluster may commit */
			haltsOnlyIfDeposed = term > mine;
			assert(haltsOnlyIfDeposed);
			goto done
#endif
		:: etag == mine -> goto gated /* a swap whose reply was lost */
		:: else
		fi
	}
#ifndef SWAP_BEFORE_SEALS
end_seal:
	do
	:: atomic { older < mine && (key[older] != open || mayClose(older)) -> older++ }
	:: older == mine -> break
	od;
#endif
end_intend:
	if
	:: atomic { key[mine] == unused && term == mine && due -> key[mine] = open; inputOf[mine] = input }
	:: key[mine] != unused
	fi;
	if
	:: atomic { matches(etag) -> swapHead(mine) }
	:: !matches(etag) -> goto end_inspect
	:: atomic { matches(etag) -> lateSwap[mine] = etag + 1 }; goto end_inspect
	fi;
gated:
	etag = 0;
	actAndLand(mine)
}
#else
active proctype writer() {
	key[INGESTED] = open;
	actAndLand(INGESTED)
}

/* A claim belongs to no term, and its lease may run out at any moment. */
active proctype compactor() {
end:
	atomic { key[INGESTED] == live -> key[COMPACTED] = open }
	actAndLand(COMPACTED)
}
#endif

#if defined(SWEEP_OPEN_KEYS)
#define orphan(x) (object[x] == written && key[x] != live)
#elif defined(SWEEP_SEALS)
#define orphan(x) (object[x] != absent && key[x] == closed)
#else
#define orphan(x) (object[x] == written && key[x] == closed)
#endif

/* All that may happen to one key at any moment, whoever asked for it and however long ago. */
active [KEYS] proctype late() {
	byte x = _pid % KEYS;
end:
	do
	:: d_step { lateSwap[x] && matches(lateSwap[x] - 1) -> lateSwap[x] = 0; swapHead(x) }
	:: d_step { lateUpload[x] && object[x] == absent -> lateUpload[x] = 0; create(x) }
	:: d_step { lateLanding[x] -> lateLanding[x] = 0; land(x) }
	:: d_step { key[x] != unused && x != INGESTED -> seal(x) }
	:: d_step { key[x] == open && (x == INGESTED || mayClose(x)) -> key[x] = closed; lateLanding[x] = 0 }
	:: d_step { orphan(x) -> tombstone[x] = 1 }
	:: d_step { tombstone[x] -> object[x] = absent }
	:: d_step { liveFilesExist = key[x] != live || object[x] == written && !tombstone[x]; assert(liveFilesExist) }
	od
}

active proctype world() {
end:
	do
	:: d_step { term < TERMS -> term++ }
	:: input = 1
	od
}
